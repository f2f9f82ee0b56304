// Package version says which build of Keelhaul is running.
package version

import (
	"runtime"
	"runtime/debug"
)

// A Build describes this program.
type Build struct {
	// Version is the module's version, which the go command derives from the checkout's tag or commit. It is "(devel)"
	// for a build from plain files.
	Version string `json:"version"`
	// Commit is empty unless the program was built in a checkout.
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"goVersion"`
}

// Current is this program's Build.
var Current = read()

func read() Build {
	build := Build{Version: "(devel)", GoVersion: runtime.Version()}
	info, ok := debug.ReadBuildInfo()
	if !ok || info.Main.Version == "" {
		return build
	}
	build.Version = info.Main.Version
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			build.Commit = setting.Value
		}
	}
	return build
}
