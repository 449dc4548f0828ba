// Package objectstore gives a directory and an S3-compatible bucket one interface.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	// ErrNotFound means that the store has answered, and has no such object.
	ErrNotFound = fs.ErrNotExist
	// ErrExists means that CreateObject has found an object of that name.
	ErrExists = fs.ErrExist
	// ErrTruncated means that the store has answered, and the object ends before the requested range does.
	ErrTruncated = errors.New("the object ends before the requested range")
)

// IsWriteProtected reports whether err, the result of a write, is a refusal by the store itself. A failure or a proxy's
// refusal is none.
func IsWriteProtected(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || isAccessDenied(err)
}

// IsFull reports whether err, the result of a write, means that the store or its quota has no space.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || isQuotaExceeded(err)
}

// Store holds objects under slash-separated names. It is safe for concurrent use.
type Store interface {
	// WriteObject creates or replaces an object, atomically and durably. A write that has failed may still take effect,
	// also after a later one, so a name must always get the same data.
	WriteObject(ctx context.Context, name string, data []byte) error
	// CreateObject is WriteObject, but never replaces. After a retry, ErrExists may be about the call's own object.
	CreateObject(ctx context.Context, name string, data []byte) error
	// RemoveObject succeeds also if the object does not exist. It need not be durable, and the credentials may forbid it.
	RemoveObject(ctx context.Context, name string) error
	ReadObject(ctx context.Context, name string) ([]byte, error)
	// ReadRange returns exactly size bytes from offset, or an error.
	ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error)
	// ListChildren returns the objects and subdirectories in directory.
	ListChildren(ctx context.Context, directory string) (Listing, error)
	// String returns the location in a normal form. It contains no secret.
	String() string
}

// Listing maps the last element of each name in a directory to the object's size. A subdirectory's size is undefined.
type Listing map[string]int64

// ListNames returns the names in ascending order.
func (l Listing) ListNames() []string { return slices.Sorted(maps.Keys(l)) }

// Open returns the store at location: a directory, or s3://BUCKET/PREFIX. It accesses nothing yet. A request to
// a bucket fails once maxAttempts connections have each been silent for stallTimeout.
func Open(location string, stallTimeout time.Duration) (Store, error) {
	normalized, err := Normalize(location)
	if err != nil {
		return nil, err
	}
	if bucketAndPrefix, isBucket := strings.CutPrefix(normalized, bucketScheme); isBucket {
		return openBucket(bucketAndPrefix, stallTimeout)
	}
	return newBoundedStore(directoryStore(normalized)), nil
}

// Normalize returns the String of the store at location. It needs no credentials.
func Normalize(location string) (string, error) {
	const expected = "expected a directory or s3://BUCKET/PREFIX"
	firstElement, _, _ := strings.Cut(location, "/")
	switch scheme, rest, isURL := strings.Cut(location, "://"); {
	case strings.TrimSpace(location) == "":
		return "", errors.New("the location is empty, " + expected)
	case isURL && strings.EqualFold(scheme, "s3"):
		return normalizeBucket(rest)
	case isURL:
		return "", fmt.Errorf("the location has the scheme %q, %s", scheme, expected)
	case strings.Contains(firstElement, ":"), strings.HasPrefix(strings.ToLower(location), "s3//"):
		return "", fmt.Errorf("the location looks like a mistyped URL, %s: start a directory of that name with ./", expected)
	case strings.HasPrefix(location, "~"), strings.HasPrefix(location, "$"):
		return "", fmt.Errorf("the shell has not expanded %q in the location: give the whole path", firstElement)
	default:
		return filepath.Abs(location)
	}
}
