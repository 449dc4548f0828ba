package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFS returns a file system that registers with m each call of fs, of its files and of their mappings that can block.
func (m *Monitor) WrapFS(fs vfs.FS) vfs.FS { return monitoredFS{fs, m} }

type monitoredFS struct {
	vfs.FS
	monitor *Monitor
}

func (fs monitoredFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	defer fs.monitor.startOperation("open", path).FinishOperation()
	file, err := open()
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, fs.monitor, path}, nil
}

func (fs monitoredFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs monitoredFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.Open(path, options...) })
}

func (fs monitoredFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs monitoredFS) OpenDir(path string) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.OpenDir(path) })
}

func (fs monitoredFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldPath, path, category) })
}

func (fs monitoredFS) Link(oldPath, path string) error {
	defer fs.monitor.startOperation("link", path).FinishOperation()
	return fs.FS.Link(oldPath, path)
}

func (fs monitoredFS) Rename(oldPath, path string) error {
	defer fs.monitor.startOperation("rename", path).FinishOperation()
	return fs.FS.Rename(oldPath, path)
}

func (fs monitoredFS) Remove(path string) error {
	defer fs.monitor.startOperation("removal", path).FinishOperation()
	return fs.FS.Remove(path)
}

func (fs monitoredFS) RemoveAll(path string) error {
	defer fs.monitor.startOperation("removal", path).FinishOperation()
	return fs.FS.RemoveAll(path)
}

func (fs monitoredFS) MkdirAll(path string, mode os.FileMode) error {
	defer fs.monitor.startOperation("mkdir", path).FinishOperation()
	return fs.FS.MkdirAll(path, mode)
}

func (fs monitoredFS) Lock(path string) (io.Closer, error) {
	defer fs.monitor.startOperation("lock", path).FinishOperation()
	return fs.FS.Lock(path)
}

func (fs monitoredFS) List(path string) ([]string, error) {
	defer fs.monitor.startOperation("listing", path).FinishOperation()
	return fs.FS.List(path)
}

func (fs monitoredFS) Stat(path string) (vfs.FileInfo, error) {
	defer fs.monitor.startOperation("stat", path).FinishOperation()
	return fs.FS.Stat(path)
}

func (fs monitoredFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.monitor.startOperation("statfs", path).FinishOperation()
	return fs.FS.GetDiskUsage(path)
}

type monitoredFile struct {
	vfs.File
	monitor *Monitor
	path    string
}

func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.monitor.startOperation("read", f.path).FinishOperation()
	return f.File.Read(buffer)
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.startOperation("read", f.path).FinishOperation()
	return f.File.ReadAt(buffer, offset)
}

func (f *monitoredFile) Prefetch(offset, length int64) error {
	defer f.monitor.startOperation("read", f.path).FinishOperation()
	return f.File.Prefetch(offset, length)
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.monitor.startOperation("write", f.path).FinishOperation()
	return f.File.Write(data)
}

func (f *monitoredFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.monitor.startOperation("write", f.path).FinishOperation()
	return f.File.WriteAt(data, offset)
}

func (f *monitoredFile) Preallocate(offset, length int64) error {
	defer f.monitor.startOperation("write", f.path).FinishOperation()
	return f.File.Preallocate(offset, length)
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.startOperation("sync", f.path).FinishOperation()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.monitor.startOperation("sync", f.path).FinishOperation()
	return f.File.SyncData()
}

func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, _ error) {
	defer f.monitor.startOperation("sync", f.path).FinishOperation()
	return f.File.SyncTo(length)
}

func (f *monitoredFile) Stat() (vfs.FileInfo, error) {
	defer f.monitor.startOperation("stat", f.path).FinishOperation()
	return f.File.Stat()
}

func (f *monitoredFile) Close() error {
	defer f.monitor.startOperation("close", f.path).FinishOperation()
	return f.File.Close()
}
