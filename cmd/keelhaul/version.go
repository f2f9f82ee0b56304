package main

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/platform/version"
)

type versionCmd struct {
	JSON bool `help:"Print the version as JSON."`
}

func (c *versionCmd) Run() error {
	if c.JSON {
		return printJSON(version.Current)
	}
	_, err := fmt.Printf("keelhaul %s, built with %s\n", version.Current.Version, version.Current.GoVersion)
	return err
}
