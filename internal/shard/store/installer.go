package store

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// Suffixes of the sibling directories of a store.
const (
	// stagingSuffix marks an incomplete copy.
	stagingSuffix = ".staging"
	// completeSuffix marks a verified, durable copy. It supersedes the store itself.
	completeSuffix = ".complete"
	// removedSuffix marks a store whose deletion has begun.
	removedSuffix = ".removed"
)

// Installer writes a copy of a file set beside a store, which may stay open until Finish. Its methods block.
type Installer struct {
	fs                 vfs.FS
	directory, staging string
	file               vfs.File
	fileName           string
	// listed is the copy's manifest once that has arrived. The files after it are verified while they are in the page cache.
	listed         *manifest
	isVerified     map[string]bool
	isCopyVerified bool
}

// NewInstaller starts an empty copy that is to replace directory, and deletes any other.
func NewInstaller(fs vfs.FS, directory string) (*Installer, error) {
	installer := &Installer{fs: fs, directory: directory, staging: directory + stagingSuffix, isVerified: map[string]bool{}}
	if err := errors.Join(removeDirectory(fs, installer.staging), removeDirectory(fs, directory+historySuffix)); err != nil {
		return nil, err
	}
	return installer, disk.CreateDirectory(fs, installer.staging)
}

// GetDirectory returns the copy's directory. Instead of calling Append, the caller may open, fill and close a store there.
func (i *Installer) GetDirectory() string { return i.staging }

// Append adds data, which may be empty, to the file name. Each file must be complete before the next starts.
func (i *Installer) Append(name string, data []byte) error {
	if i.file == nil || name != i.fileName {
		if !fileNamePattern.MatchString(name) {
			return fmt.Errorf("file set file name %q does not match %s", name, fileNamePattern)
		}
		if err := i.closeFile(); err != nil {
			return err
		}
		i.verifyLastFile()
		file, err := i.fs.Create(i.fs.PathJoin(i.staging, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		i.file, i.fileName, i.isVerified[name] = disk.LimitDirtyPages(file), name, false
	}
	_, err := i.file.Write(data)
	return err
}

func (i *Installer) closeFile() error {
	file := i.file
	i.file = nil
	if file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}

// verifyLastFile leaves a file that fails to Finish, which reports it.
func (i *Installer) verifyLastFile() {
	if i.fileName == manifestName {
		if listed, err := readManifest(i.fs, i.staging); err == nil {
			i.listed = &listed
		}
	} else if i.listed != nil {
		i.isVerified[i.fileName] = i.verifyFiles(i.listed, func(name string) bool { return name == i.fileName }) == nil
	}
}

// Verify ends the calls of Append, and checks every file. The caller may then open the copy, add blocks and close it.
func (i *Installer) Verify() error {
	if err := errors.Join(i.closeFile(), disk.SyncDirectory(i.fs, i.staging)); err != nil {
		return err
	}
	listed, err := readManifest(i.fs, i.staging)
	if err == nil {
		err = i.verifyFiles(&listed, func(name string) bool { return !i.isVerified[name] })
	}
	if err != nil {
		return fmt.Errorf("verify file set in %s: %w", i.staging, err)
	}
	i.isCopyVerified = true
	return nil
}

// Finish calls Verify unless that has succeeded, and replaces the directory, whose store must be closed. The copy first
// gets that store's later bodies. After a crash, Open finds either the old store or the whole copy.
func (i *Installer) Finish() error {
	if !i.isCopyVerified {
		if err := i.Verify(); err != nil {
			return err
		}
	}
	// An error may have interrupted the installation of an earlier copy.
	if _, err := i.fs.Stat(i.directory + completeSuffix); err == nil {
		if err := completeInstallation(i.fs, i.directory); err != nil {
			return err
		}
	}
	if err := i.keepLaterBodies(); err != nil {
		return fmt.Errorf("keep the later bodies of %s: %w", i.directory, err)
	}
	if err := disk.Rename(i.fs, i.staging, i.directory+completeSuffix); err != nil {
		return err
	}
	return completeInstallation(i.fs, i.directory)
}

// Abort deletes the copy. What it fails to delete, the next Open or NewInstaller does.
func (i *Installer) Abort() {
	_ = i.closeFile()
	_ = removeDirectory(i.fs, i.staging)
}

func (i *Installer) verifyFiles(listed *manifest, isSelected func(name string) bool) error {
	activePath := i.fs.PathJoin(i.staging, formatSegmentName(listed.ActiveSegment))
	active, err := i.fs.Stat(activePath)
	if err != nil {
		return disk.WrapReadError(activePath, err)
	}
	for _, file := range listed.listFiles(active.Size()) {
		if !isSelected(file.Name) {
			continue
		}
		if err := verifyFile(i.fs, i.staging, listed, file); err != nil {
			return err
		}
	}
	return nil
}

// completeInstallation replaces directory with its complete copy, if one exists, and deletes what an
// interrupted Installer or Remove left behind.
func completeInstallation(fs vfs.FS, directory string) error {
	if _, err := fs.Stat(directory + completeSuffix); errors.Is(err, os.ErrNotExist) {
		return errors.Join(removeDirectory(fs, directory+stagingSuffix), removeDirectory(fs, directory+removedSuffix))
	} else if err != nil {
		return disk.WrapReadError(directory+completeSuffix, err)
	}
	// The process that renamed the copy may have stopped before it synced the parent.
	if err := disk.SyncDirectory(fs, fs.PathDir(directory)); err != nil {
		return err
	}
	if err := removeAtomically(fs, directory); err != nil {
		return err
	}
	return disk.Rename(fs, directory+completeSuffix, directory)
}

// Remove deletes a closed store, if it exists. After a crash the store is either intact or gone.
func Remove(fs vfs.FS, directory string) error {
	if err := errors.Join(completeInstallation(fs, directory), removeDirectory(fs, directory+historySuffix)); err != nil {
		return err
	}
	return removeAtomically(fs, directory)
}

func removeAtomically(fs vfs.FS, directory string) error {
	removed := directory + removedSuffix
	if err := removeDirectory(fs, removed); err != nil {
		return err
	}
	if err := disk.Rename(fs, directory, removed); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return removeDirectory(fs, removed)
}

// removeDirectory reports an I/O error as a read's, since it lists the directory, and can be repeated.
func removeDirectory(fs vfs.FS, directory string) error {
	return disk.WrapReadError(directory, disk.RemoveDirectory(fs, directory, fileNamePattern))
}
