//go:build !linux

package disk

import "os"

func syncData(f *os.File) error        { return f.Sync() }
func preallocate(*os.File, int64)      {}
func writeBack(*os.File, int64, int64) {}

func awaitWriteBack(*os.File, int64, int64) error { return nil }
