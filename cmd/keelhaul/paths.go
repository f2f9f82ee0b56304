package main

import (
	"path/filepath"
	"reflect"

	"github.com/alecthomas/kong"
)

// cleanPaths returns the option with which an absolute path loses its trailing slash, as a relative one does. Commands put their
// drafts beside a path by adding to its name.
func cleanPaths() kong.Option {
	expand := kong.NewRegistry().RegisterDefaults().ForNamedType("path", nil)
	return kong.NamedMapper("path", kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		err := expand.Decode(ctx, target)
		if target.Kind() == reflect.String && filepath.IsAbs(target.String()) {
			target.SetString(filepath.Clean(target.String()))
		}
		return err
	}))
}
