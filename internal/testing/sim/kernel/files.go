package kernel

import (
	"encoding/binary"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// A location is a path on a disk.
type location struct {
	disk *Disk
	path string
}

// location returns what the arguments i and i+1 name, which are a directory's descriptor and a path.
func (c *call) location(i int) (location, error) {
	name := unix.BytePtrToString(argument[byte](c, i+1))
	if dir, ok := c.descriptor(c.int(i)).(*file); ok && !path.IsAbs(name) {
		return location{dir.disk, path.Join(dir.path, name)}, nil
	}
	mount, rest, _ := strings.Cut(path.Join("/", name)[1:], "/")
	if mount == "" { // Programs look at the root only to see that it exists, and to sync it.
		return location{c.machine.Disk, "/"}, nil
	}
	if mount == "home" {
		return location{c.machine.Home, "/" + rest}, nil
	}
	if d := c.machine.kernel.disks[mount]; d != nil {
		return location{d, "/" + rest}, nil
	}
	return location{}, unix.ENOENT
}

// onPath runs a call whose first two arguments are a location.
func (c *call) onPath(trap uintptr) (int, error) {
	at, err := c.location(0)
	if err != nil {
		return 0, err
	}
	switch trap {
	case unix.SYS_OPENAT:
		return c.openFile(at, c.int(2))
	case unix.SYS_NEWFSTATAT:
		info, err := at.disk.FS.Stat(at.path)
		*argument[unix.Stat_t](c, 2) = at.disk.stat(info)
		return 0, err
	case unix.SYS_FCHMODAT:
		return 0, nil
	case unix.SYS_READLINKAT:
		return 0, unix.EINVAL // There are no symbolic links.
	}
	if err := at.disk.admitChange(c.Process); err != nil {
		return 0, err
	}
	switch trap {
	case unix.SYS_MKDIRAT:
		return 0, at.disk.FS.Mkdir(at.path)
	case unix.SYS_UNLINKAT:
		return 0, remove(at, c.int(2)&unix.AT_REMOVEDIR != 0)
	}
	to, err := c.location(2)
	switch {
	case err != nil:
		return 0, err
	case to.disk != at.disk:
		return 0, unix.EXDEV
	case trap == unix.SYS_LINKAT:
		return 0, at.disk.FS.Link(at.path, to.path)
	case trap == unix.SYS_RENAMEAT || c.int(4) == 0:
		return 0, at.disk.FS.Rename(at.path, to.path)
	case c.int(4) == unix.RENAME_EXCHANGE:
		return 0, at.disk.FS.Exchange(at.path, to.path)
	}
	return 0, errNotSimulated
}

func remove(at location, wantsDir bool) error {
	info, err := at.disk.FS.Stat(at.path)
	switch {
	case err != nil:
		return err
	case info.IsDir && !wantsDir:
		return unix.EISDIR
	case !info.IsDir && wantsDir:
		return unix.ENOTDIR
	}
	return at.disk.FS.Remove(at.path)
}

func (d *Disk) stat(info memfs.Info) unix.Stat_t {
	stat := unix.Stat_t{
		Dev: uint64(uintptr(unsafe.Pointer(d))), Ino: uint64(info.Number) + 1,
		Size: info.Size, Mode: unix.S_IFREG | 0o600,
	}
	for range info.Links {
		stat.Nlink++ // The field's type depends on the processor.
	}
	if info.IsDir {
		stat.Mode = unix.S_IFDIR | 0o700
	}
	return stat
}

// A file is an open file or directory.
type file struct {
	location
	// inode is the file's number on its disk.
	inode int
	// content is nil for a directory.
	content disk.File
	offset  int64
	appends bool
	// unlisted holds the entries of a directory that have not been read yet.
	unlisted []fs.DirEntry
	// lock is unix.LOCK_SH or unix.LOCK_EX while the file is among its disk's locks.
	lock int
}

func (c *call) openFile(at location, flags int) (int, error) {
	if flags&(unix.O_CREAT|unix.O_TRUNC) != 0 {
		if err := at.disk.admitChange(c.Process); err != nil {
			return 0, err
		}
	}
	fsys := at.disk.FS
	f := &file{location: at, appends: flags&unix.O_APPEND != 0}
	info, err := fsys.Stat(at.path)
	switch {
	case err == nil && flags&unix.O_EXCL != 0:
		return 0, unix.EEXIST
	case info.IsDir:
		f.unlisted, err = fsys.ReadDir(at.path)
	case err == nil && flags&unix.O_DIRECTORY != 0:
		return 0, unix.ENOTDIR
	default:
		f.content, err = fsys.OpenFile(at.path, os.O_RDWR|flags&os.O_CREATE) // Linux lets a reader sync.
	}
	if err == nil && flags&unix.O_TRUNC != 0 {
		err = f.content.Truncate(0)
	}
	if err != nil {
		return 0, err
	}
	info, _ = fsys.Stat(at.path) // The file exists now.
	f.inode = info.Number
	return c.open(f), nil
}

func (f *file) close() { f.unlock() }

func (c *call) onFile(trap uintptr, f *file) (int, error) {
	switch trap {
	case unix.SYS_FCNTL, unix.SYS_FCHMOD, unix.SYS_FADVISE64, unix.SYS_SYNC_FILE_RANGE:
		return 0, nil
	case unix.SYS_FSTAT:
		*argument[unix.Stat_t](c, 1) = f.disk.stat(f.disk.FS.StatInode(f.inode))
		return 0, nil
	case unix.SYS_FLOCK:
		return 0, f.flock(c.int(1))
	case unix.SYS_GETDENTS64:
		return copy(c.bytes(1), f.list(c.int(2))), nil
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC:
		if f.content == nil {
			return 0, f.disk.sync(c.Process, func() error { return f.disk.FS.SyncDir(f.path) })
		}
		return 0, f.disk.sync(c.Process, f.content.Sync)
	}
	if f.content == nil {
		return 0, unix.EISDIR
	}
	switch trap {
	case unix.SYS_PREAD64:
		return withoutEOF(f.content.ReadAt(c.bytes(1), int64(c.int(3))))
	case unix.SYS_READ:
		count, err := withoutEOF(f.content.ReadAt(c.bytes(1), f.offset))
		f.offset += int64(count)
		return count, err
	case unix.SYS_LSEEK:
		size, err := f.content.Size()
		f.offset = int64(c.int(1)) + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: size}[c.int(2)]
		return int(f.offset), err
	}
	return c.changeFile(trap, f)
}

func withoutEOF(count int, err error) (int, error) {
	if err == io.EOF {
		return count, nil
	}
	return count, err
}

func (c *call) changeFile(trap uintptr, f *file) (int, error) {
	if err := f.disk.admitChange(c.Process); err != nil {
		return 0, err
	}
	switch trap {
	case unix.SYS_PWRITE64:
		return f.content.WriteAt(slices.Clone(c.bytes(1)), int64(c.int(3)))
	case unix.SYS_WRITE:
		if f.appends {
			f.offset = f.disk.FS.StatInode(f.inode).Size
		}
		count, err := f.content.WriteAt(slices.Clone(c.bytes(1)), f.offset)
		f.offset += int64(count)
		return count, err
	case unix.SYS_FTRUNCATE:
		return 0, f.content.Truncate(int64(c.int(1)))
	case unix.SYS_FALLOCATE:
		if c.int(1) == 0 {
			f.content.Preallocate(int64(c.int(2) + c.int(3)))
			return 0, nil
		}
	}
	return 0, errNotSimulated
}

// list takes as many of a directory's unlisted entries as fit into room, and encodes them for getdents64.
func (f *file) list(room int) (encoded []byte) {
	const lengthAt, typeAt, nameAt = 16, 18, 19
	for ; len(f.unlisted) > 0; f.unlisted = f.unlisted[1:] {
		entry := f.unlisted[0]
		record := make([]byte, (nameAt+len(entry.Name())+8)&^7)
		if len(encoded)+len(record) > room {
			break
		}
		record[0] = 1 // Readers skip an entry whose inode is 0.
		binary.NativeEndian.PutUint16(record[lengthAt:], uint16(len(record)))
		record[typeAt] = unix.DT_REG
		if entry.IsDir() {
			record[typeAt] = unix.DT_DIR
		}
		copy(record[nameAt:], entry.Name())
		encoded = append(encoded, record...)
	}
	return encoded
}

func (f *file) flock(how int) error {
	f.unlock()
	f.lock = how &^ unix.LOCK_NB
	if f.lock == unix.LOCK_UN {
		return nil
	}
	conflicts := func(other *file) bool {
		return other.inode == f.inode && (other.lock == unix.LOCK_EX || f.lock == unix.LOCK_EX)
	}
	for slices.ContainsFunc(f.disk.locks, conflicts) {
		if how&unix.LOCK_NB != 0 {
			return unix.EWOULDBLOCK
		}
		time.Sleep(time.Millisecond)
	}
	f.disk.locks = append(f.disk.locks, f)
	return nil
}

func (f *file) unlock() {
	f.disk.locks = slices.DeleteFunc(f.disk.locks, func(other *file) bool { return other == f })
}
