// Package disk stores the two things that nodes keep on disk: write-ahead logs and whole files. [Log] is the
// write-ahead log, and a "record" in this package is always a log record, which is one item of a Log, and never the
// settlement record. [WriteFile] replaces a whole file atomically. The two share a package because they share the code
// that paces writes, recycles files and frees them.
//
// Nodes may share a device with the sequencers' log, whose fsync every receipt waits for. So every writer but an urgent
// Log is a background writer: it sends its data to the device in small, paced pieces.
//
// # Invariants
//
//   - Every byte that a read returns has been checked against a checksum. Damage gives [ErrCorrupt] instead of data. Only
//     [Log.Remains] returns what is damaged.
//   - After a crash, a Log holds consecutive records, including all that were synced and not dropped since. Records
//     that were durably dropped never come back. [Log.Reset] describes the one exception.
//   - In a Log with [Options.KeepHoles], damage to a synced record costs no other record. A crash leaves no hole.
//   - After a crash, a whole file has its old content or its new content.
//   - A file is overwritten or shrunk after its removal only if no reader holds it and it has no other hard link.
//
// # Files
//
//   - fs.go defines FS, the file system interface. os_linux.go implements FS, and stall.go makes that implementation
//     stall for fault tests. Package memfs is an FS that simulates power cuts.
//   - log.go changes a Log, open.go opens it, read.go reads it, and sync.go makes it durable. segment.go has its files.
//   - holes.go has the index that tells damage from a torn write, and lets a log keep the records beyond damage.
//   - sums.go has the checksums of pages, by which a record is mended from many damaged copies.
//   - start.go has the mark that tells the loss of the oldest files from pruning.
//   - migrate.go rewrites the previous release's segments whose records refer to another log's files.
//   - file.go reads and writes whole files, and dir.go makes, lists and removes directories durably.
//   - pace.go paces background writes, and recycle.go reuses old files or frees them gradually. fill.go prepares new ones.
package disk
