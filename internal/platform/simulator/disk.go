package simulator

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// diskBytes is the capacity that a Disk reports.
const diskBytes = 1 << 40

var errProcessStopped = errors.New("the process has stopped")

// Disk is an in-memory file system that outlives the processes that mount it. Killing a process keeps
// its unsynced writes, still unsynced; LosePower discards them.
type Disk struct {
	// IsLow makes the disk report that it has almost no space, although writes still succeed.
	IsLow bool
	// AvailableBytes, if not 0, is the free space that the disk reports.
	AvailableBytes uint64
	// IsFull makes each write and file creation fail with ENOSPC.
	IsFull bool
	// ReadError, if set, is the result of each ReadAt of a file.
	ReadError error
	// ListError, if set, is the result of each List of a directory.
	ListError error
	// BeforeWrite, if set, is called before each operation that changes or syncs the disk. The operation
	// fails if it returns an error or kills the process.
	BeforeWrite func(operation errorfs.Op) error

	scheduler *Scheduler
	memory    *vfs.MemFS
}

// NewDisk returns an empty disk.
func (s *Scheduler) NewDisk() *Disk { return &Disk{scheduler: s, memory: vfs.NewCrashableMem()} }

// Mount returns the file system for process. Its writes fail once process has stopped.
func (d *Disk) Mount(process *Process) vfs.FS {
	injectError := func(operation errorfs.Op) error {
		process.checkDiskAccess(operation.Path)
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			if operation.Kind == errorfs.OpFileReadAt {
				return d.ReadError
			}
			if operation.Kind == errorfs.OpList {
				return d.ListError
			}
			return nil
		}
		if d.BeforeWrite != nil && !process.isStopped {
			if err := d.BeforeWrite(operation); err != nil {
				return err
			}
		}
		kind := operation.Kind
		switch {
		case process.isStopped:
			return errProcessStopped
		case d.IsFull && (kind == errorfs.OpCreate || kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt):
			return syscall.ENOSPC
		case kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData:
			process.syncCount++
		}
		return nil
	}
	return &mount{FS: errorfs.Wrap(d.memory, errorfs.InjectorFunc(injectError)), disk: d, process: process}
}

// Clone returns an image of the synced data, which can later stand in for an old disk.
func (d *Disk) Clone() *Disk {
	return &Disk{scheduler: d.scheduler, memory: d.memory.CrashClone(vfs.CrashCloneCfg{})}
}

// LosePower discards unsynced writes. The process that mounts the disk must be killed first. Half of the
// time the directories survive as they were, and a file may keep a prefix of its unsynced appends.
// MemFS can keep unsynced data by itself, but not reproducibly.
func (d *Disk) LosePower() {
	live := d.memory
	if d.scheduler.DrawBool(0.5) {
		walkTree(live, "", func(path string, isDirectory bool) {
			if isDirectory {
				syncAndClose(must(live.OpenDir(path)))
			}
		})
	}
	d.memory = live.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range d.ListFiles() {
		synced := must(d.memory.UnsafeGetFileDataBuffer(path))
		written, err := live.UnsafeGetFileDataBuffer(path)
		if err != nil || len(written) == len(synced) || !bytes.HasPrefix(written, synced) || d.scheduler.DrawBool(0.5) {
			continue
		}
		unsynced := written[len(synced):]
		file := must(d.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		must(file.WriteAt(unsynced[:1+d.scheduler.Random.IntN(len(unsynced))], int64(len(synced))))
		syncAndClose(file)
	}
}

// FlipBit durably inverts a random bit of a random file. It returns the file's path and the byte's
// offset, or an empty path if the disk has no data.
func (d *Disk) FlipBit() (path string, offset int) {
	paths := slices.DeleteFunc(d.ListFiles(), func(path string) bool { return must(d.memory.Stat(path)).Size() == 0 })
	if len(paths) == 0 {
		return "", 0
	}
	random := d.scheduler.Random
	path = paths[random.IntN(len(paths))]
	data := must(d.memory.UnsafeGetFileDataBuffer(path))
	offset = random.IntN(len(data))
	data[offset] ^= 1 << random.IntN(8)
	syncAndClose(must(d.memory.Open(path)))
	return path, offset
}

// ListFiles returns the paths of all regular files, in a fixed order.
func (d *Disk) ListFiles() []string {
	var paths []string
	walkTree(d.memory, "", func(path string, isDirectory bool) {
		if !isDirectory {
			paths = append(paths, path)
		}
	})
	return paths
}

// mount removes the nondeterminism of MemFS and reports the disk's usage.
type mount struct {
	vfs.FS
	disk    *Disk
	process *Process
}

// ObserveMappedRead implements disk.MappedReadObserver.
func (m *mount) ObserveMappedRead(path string) { m.process.checkDiskAccess(path) }

func (m *mount) List(directory string) ([]string, error) {
	names, err := m.FS.List(directory)
	slices.Sort(names)
	// A real file system promises no order, so a caller that forgets to sort should fail here too.
	slices.Reverse(names)
	return names, err
}

// Lock always succeeds, since a killed process could not release a lock of MemFS.
func (m *mount) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	available := cmp.Or(m.disk.AvailableBytes, diskBytes/2)
	if m.disk.IsLow || m.disk.IsFull {
		available = 0
	}
	return vfs.DiskUsage{AvailBytes: available, TotalBytes: diskBytes, UsedBytes: diskBytes - available}, nil
}

func walkTree(memory *vfs.MemFS, path string, visit func(path string, isDirectory bool)) {
	isDirectory := must(memory.Stat(path)).IsDir()
	visit(path, isDirectory)
	if isDirectory {
		for _, name := range slices.Sorted(slices.Values(must(memory.List(path)))) {
			walkTree(memory, memory.PathJoin(path, name), visit)
		}
	}
}

func syncAndClose(file vfs.File) { must(file, errors.Join(file.Sync(), file.Close())) }

// must is for operations on MemFS that only a bug in this package can make fail.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
