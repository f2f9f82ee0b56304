package chaintest

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// FlipBit changes one bit of some bytes, at an offset into them, in each file below dir that has them.
func FlipBit(t testing.TB, dir string, within []byte, offset int) {
	isFlipped := false
	Want(t, "error", filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory has none.
		if at := bytes.Index(content, within); at >= 0 {
			content[at+offset] ^= 1
			isFlipped, err = true, os.WriteFile(path, content, 0o600)
		}
		return err
	}), nil)
	Want(t, "some file has the bytes", isFlipped, true)
}
