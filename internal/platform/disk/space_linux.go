package disk

import "syscall"

// spaceReserve is enough to finalize and judge the promises that are open at full load.
const spaceReserve = 512 << 20

// Space returns how many bytes of a directory's file system are free, and how many it has in all.
func Space(dir string) (free, total uint64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(dir, &stat)
	free, total = spaceOf(&stat)
	return free, total, err
}

// spaceOf counts in Frsize. Bsize is only the best size for a transfer, which some file systems set far higher.
func spaceOf(stat *syscall.Statfs_t) (free, total uint64) {
	return stat.Bavail * uint64(stat.Frsize), stat.Blocks * uint64(stat.Frsize)
}

// IsNearlyFull reports whether the file system of a directory has less room than spaceReserve, and than an eighth of its
// size. It is false if that cannot be found out.
func IsNearlyFull(dir string) bool {
	free, total, err := Space(dir)
	return err == nil && free < min(total/8, spaceReserve)
}
