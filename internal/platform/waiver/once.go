package waiver

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// Spend reports whether the witnesses that a member's command line waives are new since its last start, and notes them in the
// file at path. So a flag that is left in a unit counts once. A damaged note counts as the same flag.
func Spend(fsys disk.FS, path string, witnesses []string) (isNew bool, err error) {
	if len(witnesses) == 0 {
		_ = fsys.Remove(path) // Most often there is none. One that stays waives nothing.
		return false, nil
	}
	var spent []byte
	flag := strings.Join(slices.Sorted(slices.Values(witnesses)), ",")
	err = disk.ReadFileOn(fsys, path, func(in *bufio.Reader) (err error) {
		spent, err = io.ReadAll(in)
		return err
	})
	if string(spent) == flag || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return false, nil
	}
	err = disk.WriteFileOn(fsys, path, func(out io.Writer) error {
		_, err := io.WriteString(out, flag)
		return err
	})
	return err == nil, err
}
