package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// The copy of a history takes hours, so its directory outlasts a restart of either side. Replicas give the same names to
// different files, and reading the files to compare them would take as long as the copy. So the source adds a random ID to its
// manifest for each resumable file set. A later manifest with that ID descends from that one, and the files that both list are equal.
//
// Invariant: the manifest in that directory lists no file there that is not complete, synced and verified.
const (
	// historySuffix marks that directory.
	historySuffix = ".history"
	// partialFileName is the name of each file until it is verified.
	partialFileName = "COPY.tmp"
	// maxFileSetIDs covers the restarts of a few concurrent copies.
	maxFileSetIDs = 32
)

// CreateResumableFileSet is CreateFileSet for a HistoryInstaller. It changes the manifest, so it requires cluster version 5.
func (s *Store) CreateResumableFileSet(done func(*FileSet, error)) {
	id := s.options.Loop.Random()
	s.createFileSet(func(fileSet *FileSet) error {
		return s.catalog.updateManifest(func(next *manifest) {
			next.FileSetIDs = append(slices.Clone(next.FileSetIDs[max(0, len(next.FileSetIDs)+1-maxFileSetIDs):]), id)
			fileSet.pinFiles(next, s.listWrittenFiles())
		})
	}, done)
}

// HistoryInstaller is an Installer that can continue the download of an earlier one. Its methods block.
type HistoryInstaller struct {
	fs                 vfs.FS
	directory, staging string
	// listed is the staged manifest, or the zero value. files are those that it lists, in the order of a FileSet.
	listed   manifest
	files    []File
	isStaged map[string]bool
	// partial is the open partialFileName, to which partialSize bytes have been written.
	partial     vfs.File
	partialSize int64
}

// OpenHistoryInstaller finds the copy that is to replace the state-only store in directory, or starts an empty one.
func OpenHistoryInstaller(fs vfs.FS, directory string) (*HistoryInstaller, error) {
	i := &HistoryInstaller{fs: fs, directory: directory, staging: directory + historySuffix}
	if err := disk.CreateDirectory(fs, i.staging); err != nil {
		return nil, err
	}
	names, err := fs.List(i.staging)
	if err != nil || !slices.Contains(names, manifestName) {
		return i, disk.WrapReadError(i.staging, err)
	}
	listed, err := readManifest(fs, i.staging)
	if err != nil {
		return i, err
	}
	i.setManifest(listed, func(file File) bool { return slices.Contains(names, file.Name) })
	return i, nil
}

func (i *HistoryInstaller) setManifest(listed manifest, isStaged func(File) bool) {
	i.listed, i.files, i.isStaged = listed, append([]File{{Name: manifestName}}, listed.listFiles(0)...), map[string]bool{manifestName: true}
	for _, file := range i.files[1:] {
		i.isStaged[file.Name] = isStaged(file)
	}
}

// GetSource returns the peer from which a download could continue, or "".
func (i *HistoryInstaller) GetSource() string { return i.listed.CopySource }

// IsComplete reports whether the directory has a whole store.
func (i *HistoryInstaller) IsComplete() bool {
	return len(i.files) > 0 && i.FindMissingFile(0) == len(i.files)
}

// FindMissingFile returns the first index in FileSet.Files from fileIndex on whose file is not staged, or else their number.
func (i *HistoryInstaller) FindMissingFile(fileIndex int) int {
	for fileIndex < len(i.files) && i.isStaged[i.files[fileIndex].Name] {
		fileIndex++
	}
	return fileIndex
}

// CountStagedBytes returns the size of the staged files from fileIndex on.
func (i *HistoryInstaller) CountStagedBytes(fileIndex int) (size int64) {
	for _, file := range i.files[min(fileIndex, len(i.files)):] {
		if i.isStaged[file.Name] {
			size += file.Size
		}
	}
	return size
}

// Append adds data, which may be empty, to the current file.
func (i *HistoryInstaller) Append(data []byte) error {
	if i.partial == nil {
		file, err := i.fs.Create(i.getPath(partialFileName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		i.partial, i.partialSize = disk.LimitDirtyPages(file), 0
	}
	i.partialSize += int64(len(data))
	_, err := i.partial.Write(data)
	return err
}

// EndFile makes the current file the one at fileIndex of the file set of source. Each download starts with index 0.
func (i *HistoryInstaller) EndFile(source string, fileIndex int) error {
	if err := errors.Join(i.partial.Sync(), i.DiscardFile()); err != nil {
		return err
	}
	if fileIndex == 0 {
		return i.replaceManifest(source)
	}
	if fileIndex >= len(i.files) {
		return disk.NewCorruptionError("the file set has file %d, but its manifest lists only %d", fileIndex, len(i.files))
	}
	file := i.files[fileIndex]
	file.Size = cmp.Or(file.Size, i.partialSize) // The manifest lacks that of the active segment.
	verifier, err := newFileVerifier(disk.NewCachedReader(i.fs, i.getPath(partialFileName)), &i.listed, file)
	if err == nil {
		err = verifier.verifyAll(verificationStepBytes)
	}
	if err != nil {
		return fmt.Errorf("verify the copy of %s: %w", file.Name, err)
	}
	if err := disk.Rename(i.fs, i.getPath(partialFileName), i.getPath(file.Name)); err != nil {
		return err
	}
	i.isStaged[file.Name] = true
	return nil
}

// DiscardFile closes the current file, if any. The next Append starts another.
func (i *HistoryInstaller) DiscardFile() error {
	file := i.partial
	i.partial = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// replaceManifest deletes every staged file that differs from those of the new manifest, and only then installs that.
func (i *HistoryInstaller) replaceManifest(source string) error {
	data, err := disk.ReadFrom(i.fs, i.getPath(partialFileName), 0)
	if err != nil {
		return err
	}
	next, err := decodeManifest(data)
	if err != nil {
		return err
	}
	isKept := i.findUnchangedFiles(&next)
	names, err := i.fs.List(i.staging)
	if err != nil {
		return disk.WrapReadError(i.staging, err)
	}
	i.listed, i.files = manifest{}, nil
	for _, name := range slices.Sorted(slices.Values(names)) {
		if name != manifestName && !isKept[name] && fileNamePattern.MatchString(name) {
			if err := i.fs.Remove(i.getPath(name)); err != nil {
				return err
			}
		}
	}
	next.CopySource = source
	if err := writeManifest(i.fs, i.staging, &next); err != nil {
		return err
	}
	i.setManifest(next, func(file File) bool { return isKept[file.Name] })
	return nil
}

// findUnchangedFiles returns the names of the staged files that next has too. An active segment is never among them.
func (i *HistoryInstaller) findUnchangedFiles(next *manifest) map[string]bool {
	isUnchanged, ids := map[string]bool{}, i.listed.FileSetIDs
	if i.listed.CopySource == "" || len(ids) == 0 || !slices.Contains(next.FileSetIDs, ids[len(ids)-1]) {
		return isUnchanged
	}
	isStaged := map[File]bool{}
	for _, file := range i.listed.listFiles(0)[1:] {
		isStaged[file] = i.isStaged[file.Name]
	}
	for _, file := range next.listFiles(0)[1:] {
		isUnchanged[file.Name] = isStaged[file]
	}
	return isUnchanged
}

func (i *HistoryInstaller) getPath(name string) string { return i.fs.PathJoin(i.staging, name) }

// GetInstaller returns an Installer of the same directory, for its GetDirectory, Finish and Abort.
func (i *HistoryInstaller) GetInstaller() *Installer {
	return &Installer{fs: i.fs, directory: i.directory, staging: i.staging, isCopyVerified: true}
}
