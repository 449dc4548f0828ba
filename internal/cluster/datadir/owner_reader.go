package datadir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// ReadOwner returns the owner of directory and the cluster version whose formats it may hold, and changes nothing. The
// error wraps disk.ErrCorrupt if neither OwnerFile nor its copy is intact.
func ReadOwner(directory string) (_ Owner, formatVersion int, damage error) {
	for _, name := range []string{OwnerFile, ownerCopyFile} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		var record ownerRecord
		switch err = disk.WrapReadError(path, err); {
		case errors.Is(err, disk.ErrCorrupt):
			damage = cmp.Or(damage, err)
		case err != nil:
			return Owner{}, 0, err
		case json.Unmarshal(content, &record) != nil || !record.isIntact():
			damage = cmp.Or(damage, disk.NewCorruptionError("the checksum of %s does not match", path))
		case record.FormatVersion > version.Max:
			return Owner{}, 0, fmt.Errorf("format version %d is unknown to this release, which reads versions up to %d", record.FormatVersion, version.Max)
		default:
			return record.Owner, record.FormatVersion, nil
		}
	}
	return Owner{}, 0, damage
}

// isIntact accepts a record from before cluster version 4 that has no checksum, as the first releases wrote it.
func (r *ownerRecord) isIntact() bool {
	if r.Checksum == "" {
		return r.FormatVersion >= minFormatVersion && r.FormatVersion < version.V4
	}
	return bytes.Contains(encodeOwner(r.FormatVersion, r.Owner), []byte(`"checksum": "`+r.Checksum+`"`))
}
