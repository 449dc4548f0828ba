package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// fatalFS passes a failed write to database.Fatalf instead of to Pebble. During a rotation of its log,
// Pebble would panic and then unlock an unlocked mutex, which cannot be recovered.
type fatalFS struct {
	vfs.FS
	database *database
}

func (fs fatalFS) checkWrite(name string, err error) error {
	if err != nil {
		fs.database.Fatalf("%s: %v", fs.PathBase(name), err)
	}
	return err
}

func (fs fatalFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fatalFile{file, fs, name}, fs.checkWrite(name, err)
}

func (fs fatalFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return fatalFile{file, fs, name}, fs.checkWrite(name, err)
}

func (fs fatalFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fatalFile{directory, fs, name}, nil
}

type fatalFile struct {
	vfs.File
	fs   fatalFS
	name string
}

func (f fatalFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.checkWrite(f.name, err)
}

func (f fatalFile) Sync() error     { return f.fs.checkWrite(f.name, f.File.Sync()) }
func (f fatalFile) SyncData() error { return f.fs.checkWrite(f.name, f.File.SyncData()) }
