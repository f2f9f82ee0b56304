// Package pack makes the tar file that installs one host's nodes.
package pack

import (
	"archive/tar"
	"fmt"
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
func Write(w io.Writer, network *config.Network, host, binary string) error {
	shipment, err := network.ShipmentFor(host)
	if err != nil {
		return err
	}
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
		name := fmt.Sprintf("%skeelhaul.target.wants/keelhaul@%s.service", unitsDir, node)
		link := tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: "../keelhaul@.service", Mode: 0o777}
		entries = append(entries, entry{header: link})
	}
	return writeTar(w, entries)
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
