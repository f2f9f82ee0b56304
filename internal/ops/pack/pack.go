// Package pack makes the tar file that installs one host's nodes.
package pack

import (
	"archive/tar"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/deploy"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const unitsDir = "./etc/systemd/system/"

type entry struct {
	header  tar.Header
	content []byte
}

func file(name string, mode int64, content []byte) entry {
	return entry{tar.Header{Name: name, Mode: mode, Size: int64(len(content))}, content}
}

// Write writes a tar file to be unpacked in the host's root directory. It holds the program at the path binary, the
// configuration, and a systemd unit and the keys for each of the host's nodes, and for no other. It has no directories,
// so that unpacking changes no directory's owner or mode. Nothing is written unless every file can be read.
func Write(w io.Writer, shipment *config.Shipment, binary string, engines []Engine) error {
	program, err := os.ReadFile(binary)
	if err != nil {
		return err
	}
	entries := []entry{
		file("./usr/local/bin/keelhaul", 0o755, program),
		file("./etc/sysusers.d/keelhaul.conf", 0o644, []byte("u keelhaul - \"Keelhaul nodes\"\n")),
		file(unitsDir+"keelhaul@.service", 0o644, deploy.Service),
		file(unitsDir+"keelhaul.target", 0o644, deploy.Target),
	}
	for _, name := range slices.Sorted(maps.Keys(shipment.Files)) {
		shipped := shipment.Files[name]
		entries = append(entries, file("./"+path.Join("etc/keelhaul", name), int64(shipped.Mode), shipped.Content))
	}
	for _, node := range shipment.Nodes {
		entries = append(entries, enabled(node))
	}
	forEngines, err := engineEntries(engines)
	if err != nil {
		return err
	}
	return writeTar(w, append(entries, forEngines...))
}

// enabled returns the link that makes an instance of the unit start with the host's others.
func enabled(instance string) entry {
	name := unitsDir + "keelhaul.target.wants/keelhaul@" + instance + ".service"
	return entry{header: tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: "../keelhaul@.service", Mode: 0o777}}
}

func writeTar(w io.Writer, entries []entry) error {
	out := tar.NewWriter(w)
	for _, e := range entries {
		e.header.ModTime = time.Now().Truncate(time.Second)
		if err := out.WriteHeader(&e.header); err != nil {
			return err
		}
		if _, err := out.Write(e.content); err != nil {
			return err
		}
	}
	return out.Close()
}
