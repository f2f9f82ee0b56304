package disk

import "syscall"

// spaceReserve is enough to finalize and judge the promises that are open at full load.
const spaceReserve = 512 << 20

// IsNearlyFull reports whether the file system of a directory has less room than spaceReserve, and than an eighth of its
// size. It is false if that cannot be found out.
func IsNearlyFull(dir string) bool {
	var stat syscall.Statfs_t
	return syscall.Statfs(dir, &stat) == nil && stat.Bavail < stat.Blocks/8 && stat.Bavail*uint64(stat.Bsize) < spaceReserve
}
