package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// temporaryPrefix starts the name of a file that is still being written.
const temporaryPrefix = "."

type directoryStore string

func (d directoryStore) String() string { return string(d) }

func (d directoryStore) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStore) WriteObject(_ context.Context, name string, data []byte) error {
	directory := filepath.Dir(d.getPath(name))
	if err := disk.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	temporary := filepath.Join(directory, temporaryPrefix+rand.Text())
	err := disk.WriteFile(vfs.Default, temporary, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
	if err != nil {
		return errors.Join(err, os.RemoveAll(temporary))
	}
	return disk.Rename(vfs.Default, temporary, d.getPath(name))
}

func (d directoryStore) ReadObject(_ context.Context, name string) ([]byte, error) {
	return fs.ReadFile(os.DirFS(string(d)), name) // DirFS refuses a name outside the directory.
}

func (d directoryStore) ListObjects(_ context.Context, group string) (names []string, _ error) {
	entries, err := os.ReadDir(d.getPath(group))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			names = append(names, group+"/"+entry.Name())
		}
	}
	return names, err
}
