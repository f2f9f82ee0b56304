package memfs

import "slices"

// An Info describes a file or a directory.
type Info struct {
	// Number is the same for all names of one file, and for no other file.
	Number int
	IsDir  bool
	Size   int64
	// Links counts the file's names.
	Links int
}

// Stat describes what is at path.
func (m *FS) Stat(path string) (Info, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(path)
	if err != nil {
		return Info{}, err
	}
	return m.info(slices.Index(m.inodes, n)), nil
}

// StatInode describes the file with the given Info.Number, even if it has lost its name.
func (m *FS) StatInode(number int) Info {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.info(number)
}

func (m *FS) info(number int) Info {
	n := m.inodes[number]
	return Info{Number: number, IsDir: n.isDir, Size: n.current.size, Links: (&file{fsys: m, inode: n}).names()}
}
