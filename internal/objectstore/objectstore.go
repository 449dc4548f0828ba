// Package objectstore gives a directory and an S3-compatible bucket one interface.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// Store holds objects under names of the form GROUP/NAME. It is safe for concurrent use.
type Store interface {
	// WriteObject creates or replaces an object, atomically and durably.
	WriteObject(ctx context.Context, name string, data []byte) error
	ReadObject(ctx context.Context, name string) ([]byte, error)
	// ListObjects returns the names of a group's objects, in ascending order.
	ListObjects(ctx context.Context, group string) ([]string, error)
	// String returns the location in a normal form. It contains no secret.
	String() string
}

// Open returns the store at location: a directory, or s3://BUCKET/PREFIX. It accesses nothing yet.
func Open(location string) (Store, error) {
	switch scheme, rest, isURL := strings.Cut(location, "://"); {
	case location == "":
		return nil, errors.New("the location is empty, expected a directory or s3://BUCKET/PREFIX")
	case !isURL:
		path, err := filepath.Abs(location)
		return directoryStore(path), err
	case strings.EqualFold(scheme, "s3"):
		return openBucket(rest)
	default:
		return nil, fmt.Errorf("the location has the scheme %q, expected a directory or s3://BUCKET/PREFIX", scheme)
	}
}
