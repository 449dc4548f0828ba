package location

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// ErrDamaged means that the location has answered, and an object that should exist is missing or has other content.
var ErrDamaged = errors.New("damaged")

// damageError is an ErrDamaged with its own text.
type damageError string

func (e damageError) Error() string        { return string(e) }
func (e damageError) Is(target error) bool { return target == ErrDamaged }

func newDamageError(objects objectstore.Store, name, format string, arguments ...any) error {
	return damageError(fmt.Sprintf("%s/%s is damaged: ", objects, name) + fmt.Sprintf(format, arguments...))
}

func newMissingError(objects objectstore.Store, name string) error {
	return damageError(fmt.Sprintf("%s/%s is missing", objects, name))
}

// wrapReadError is for an object that should exist. It returns nil if err is nil.
func wrapReadError(objects objectstore.Store, name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objectstore.ErrNotFound):
		return newMissingError(objects, name)
	case errors.Is(err, objectstore.ErrTruncated):
		return newDamageError(objects, name, "%v", err)
	default:
		return fmt.Errorf("read %s/%s: %w", objects, name, err)
	}
}

func formatDigest(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// writeObject stores data and returns its name, which is prefix and then its hash.
func writeObject(ctx context.Context, objects objectstore.Store, prefix string, data []byte) (string, error) {
	name := prefix + "-" + formatDigest(data)
	if err := objects.WriteObject(ctx, name, data); err != nil {
		return "", fmt.Errorf("write %s/%s: %w", objects, name, err)
	}
	return name, nil
}

// createObject returns ErrConflict if name exists with other content.
func createObject(ctx context.Context, objects objectstore.Store, name string, data []byte) error {
	err := objects.CreateObject(ctx, name, data)
	if errors.Is(err, objectstore.ErrExists) {
		// A request whose response was lost is repeated, and then finds its own object.
		var existing []byte
		if existing, err = objects.ReadObject(ctx, name); err == nil && !bytes.Equal(existing, data) {
			return ErrConflict
		}
	}
	if err != nil {
		return fmt.Errorf("write %s/%s: %w", objects, name, err)
	}
	return nil
}

// prependChecksum returns a line with the SHA-256 hash of content and then content, and that hash.
func prependChecksum(content []byte) (data []byte, checksum string) {
	checksum = formatDigest(content)
	return append([]byte(checksum+"\n"), content...), checksum
}

// splitChecksum is the inverse of prependChecksum.
func splitChecksum(data []byte) (content []byte, checksum string, isIntact bool) {
	digest, content, _ := bytes.Cut(data, []byte("\n"))
	return content, string(digest), string(digest) == formatDigest(content)
}

func readObject(ctx context.Context, objects objectstore.Store, name string) ([]byte, error) {
	data, err := objects.ReadObject(ctx, name)
	if err != nil {
		return nil, wrapReadError(objects, name, err)
	}
	if digest := formatDigest(data); !strings.HasSuffix(name, digest) {
		return nil, newDamageError(objects, name, "its SHA-256 hash is %s", digest)
	}
	return data, nil
}

func writeJSON(ctx context.Context, objects objectstore.Store, prefix string, value any) (string, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	return writeObject(ctx, objects, prefix, data)
}

func readJSON(ctx context.Context, objects objectstore.Store, name string, value any) error {
	data, err := readObject(ctx, objects, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// formatHeightPrefix starts the name of an object about height. A subdirectory covers a million heights, about an
// hour at the peak, so that none grows without bound.
func formatHeightPrefix(group string, height uint64) string {
	return fmt.Sprintf("%s/%06d/%06d", group, height/1e6, height%1e6)
}
