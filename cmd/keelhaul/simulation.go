//go:build simulation

package main

import (
	"context"
	"runtime"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/internal/testing/sim/whole"
)

// init turns the command into the simulation, which runs the other commands on simulated machines. Only package overlay
// can build this file.
func init() { whole.Main(runtime.Simulation{}, runCommand) }

func runCommand(ctx context.Context, arguments []string) error {
	command, err := kong.Must(new(cli), append(decimalNumbers(), cleanPaths())...).Parse(arguments)
	if err != nil {
		return err
	}
	command.BindTo(ctx, (*context.Context)(nil))
	return command.Run()
}
