package main

import (
	"errors"
	"os"

	"golang.org/x/term"

	"github.com/keelhaul/keelhaul/internal/ops/pack"
)

type packCmd struct {
	configFlags
	Host string `arg:"" help:"The host's name or IP address, as network.toml spells it."`
}

func (c *packCmd) Run() error {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("the tar file holds secret keys, and goes to standard output; send it to a file or to ssh")
	}
	network, err := c.load()
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return pack.Write(os.Stdout, network, c.Host, binary)
}
