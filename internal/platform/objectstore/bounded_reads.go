package objectstore

import (
	"context"
	"fmt"
	"time"
)

const (
	// readTimeout is long, since a system call shows no progress by which a slow mount differs from a hung one.
	readTimeout = 2 * time.Minute
	// maxOpenReads limits the threads that a hung mount blocks.
	maxOpenReads = 256
)

// boundedStore ends the wait for a read that ignores its context. It leaves writes alone, since an abandoned one could
// replace a later one's object.
type boundedStore struct {
	Store
	openReads chan struct{}
}

func newBoundedStore(inner Store) boundedStore {
	return boundedStore{inner, make(chan struct{}, maxOpenReads)}
}

func (s boundedStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return runRead(ctx, s, func() ([]byte, error) { return s.Store.ReadObject(ctx, name) })
}

func (s boundedStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	return runRead(ctx, s, func() ([]byte, error) { return s.Store.ReadRange(ctx, name, offset, size) })
}

func (s boundedStore) ListChildren(ctx context.Context, directory string) (Listing, error) {
	return runRead(ctx, s, func() (Listing, error) { return s.Store.ListChildren(ctx, directory) })
}

func runRead[T any](ctx context.Context, s boundedStore, read func() (T, error)) (zero T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var value T
	var err error
	done := make(chan struct{})
	select {
	case s.openReads <- struct{}{}:
		go func() {
			value, err = read()
			<-s.openReads
			close(done)
		}()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
		return zero, fmt.Errorf("read from %s: %w", s, ctx.Err())
	}
}
