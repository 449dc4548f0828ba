package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// temporaryPrefix starts the name of a file that is still being written, and of any other that is no object.
	temporaryPrefix = "."
	// claimPrefix and claimFileName belong to createWithoutLink.
	claimPrefix, claimFileName = temporaryPrefix + "claim-", "data"
	// ownerDirectory is created by a location's first writer, whereas the location itself may be a mount point of root.
	ownerDirectory = "manifests"
)

type directoryStore string

func (d directoryStore) String() string { return string(d) }

func (d directoryStore) WriteObject(ctx context.Context, name string, data []byte) error {
	return d.runAnchored(ctx, name, func() error { return d.publishObject(name, data, os.Rename) })
}

func (d directoryStore) CreateObject(ctx context.Context, name string, data []byte) error {
	link := func(temporary, target string) error {
		err := os.Link(temporary, target)
		if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
			return d.createWithoutLink(name, data)
		}
		return err
	}
	return d.runAnchored(ctx, name, func() error { return d.publishObject(name, data, link) })
}

// RemoveObject also removes the directories below the location that become empty.
func (d directoryStore) RemoveObject(_ context.Context, name string) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("object name %q is not a relative path", name)
	}
	if err := os.Remove(filepath.Join(string(d), name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := os.RemoveAll(filepath.Join(string(d), path.Dir(name), claimPrefix+path.Base(name)))
	for directory := path.Dir(name); err == nil && directory != "."; directory = path.Dir(directory) {
		if os.Remove(filepath.Join(string(d), directory)) != nil {
			break // It has other objects.
		}
	}
	return err
}

// createWithoutLink is CreateObject for a file system without hard links, such as exFAT. Renaming a directory fails
// atomically if the target has content, so a hidden directory records the first writer's data for good. Every writer then
// publishes that data, which also completes the work of one that has crashed.
func (d directoryStore) createWithoutLink(name string, data []byte) error {
	if _, err := os.Lstat(filepath.Join(string(d), name)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, ErrExists)
	}
	parent := filepath.Dir(filepath.Join(string(d), name))
	staging, claim := filepath.Join(parent, temporaryPrefix+rand.Text()), filepath.Join(parent, claimPrefix+filepath.Base(name))
	defer os.RemoveAll(staging)
	if err := d.publishObject(path.Join(path.Dir(name), filepath.Base(staging), claimFileName), data, os.Rename); err != nil {
		return err
	}
	claimErr := os.Rename(staging, claim)
	claimed, err := os.ReadFile(filepath.Join(claim, claimFileName))
	if err != nil {
		return fmt.Errorf("%s supports neither hard links nor renaming a directory: %w", d, cmp.Or(claimErr, err))
	}
	if err := disk.SyncDirectory(vfs.Default, parent); err != nil {
		return err
	}
	if err := d.publishObject(name, claimed, os.Rename); err != nil || claimErr == nil {
		return err
	}
	return ErrExists
}

// publishObject writes a temporary file, to which publish gives the object's path.
func (d directoryStore) publishObject(name string, data []byte, publish func(temporary, target string) error) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("object name %q is not a relative path", name)
	}
	target := filepath.Join(string(d), name)
	directory := filepath.Dir(target)
	if err := d.createDirectories(directory); err != nil {
		return err
	}
	temporary := filepath.Join(directory, temporaryPrefix+rand.Text())
	err := disk.WriteFile(vfs.Default, temporary, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
	if err == nil {
		err = d.assignOwner(temporary)
	}
	if err == nil {
		err = publish(temporary, target)
	}
	// An existing object may be that of an earlier attempt, which has failed before this step.
	if err = errors.Join(err, os.RemoveAll(temporary)); err != nil && !errors.Is(err, ErrExists) {
		return err
	}
	return cmp.Or(disk.SyncDirectory(vfs.Default, directory), err)
}

// createDirectories creates directory and its missing ancestors, durably.
func (d directoryStore) createDirectories(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.createDirectories(filepath.Dir(directory)); err != nil {
		return err
	}
	if err := disk.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := d.assignOwner(directory); err != nil {
		return errors.Join(err, os.Remove(directory))
	}
	return nil
}

// assignOwner gives a new file or directory to the location's user, who could not read it otherwise. That is the owner of
// ownerDirectory. Until that exists, root writes for the owner of the location itself if it may change owners. Any other
// writer keeps newPath, and so becomes the location's user.
func (d directoryStore) assignOwner(newPath string) error {
	reference, err := os.Stat(filepath.Join(string(d), ownerDirectory))
	isFirstWriter := errors.Is(err, fs.ErrNotExist) || newPath == filepath.Join(string(d), ownerDirectory)
	if isFirstWriter {
		if reference, err = os.Stat(string(d)); errors.Is(err, fs.ErrNotExist) || os.Geteuid() != 0 {
			return nil
		}
	}
	// A file system may map users, so the process's user ID does not tell who owns newPath.
	created, createdErr := os.Lstat(newPath)
	if err = cmp.Or(err, createdErr); err != nil {
		return err
	}
	owner := reference.Sys().(*syscall.Stat_t)
	if created.Sys().(*syscall.Stat_t).Uid != owner.Uid && os.Lchown(newPath, int(owner.Uid), int(owner.Gid)) != nil && !isFirstWriter {
		return fmt.Errorf("%s belongs to user %d, who could not read what user %d writes: run as that user, or change the owner of the whole directory",
			d, owner.Uid, os.Geteuid())
	}
	return nil
}

func (d directoryStore) ReadObject(_ context.Context, name string) ([]byte, error) {
	root := os.DirFS(string(d)) // DirFS refuses a name outside the directory.
	data, err := fs.ReadFile(root, name)
	if errors.Is(err, fs.ErrNotExist) {
		revalidateDirectory(root, path.Dir(name))
		data, err = fs.ReadFile(root, name)
	}
	return data, err
}

// revalidateDirectory opens directory and its ancestors. That makes an NFS client drop what it has cached about absent
// names, such as that of the manifest which fences this cluster.
func revalidateDirectory(root fs.FS, directory string) {
	if directory != "." {
		revalidateDirectory(root, path.Dir(directory))
	}
	if file, err := root.Open(directory); err == nil {
		_ = file.Close()
	}
}

func (d directoryStore) ReadRange(_ context.Context, name string, offset int64, size int) ([]byte, error) {
	file, err := os.DirFS(string(d)).Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file.(io.ReaderAt), offset, int64(size)), data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, ErrTruncated
	}
	return data, err
}

func (d directoryStore) ListChildren(_ context.Context, directory string) (Listing, error) {
	entries, err := os.ReadDir(filepath.Join(string(d), directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	children := Listing{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		// Unlike entry.Info, os.Stat follows a symbolic link, as a read does.
		if info, err := os.Stat(filepath.Join(string(d), directory, entry.Name())); err == nil {
			children[entry.Name()] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return children, err
}
