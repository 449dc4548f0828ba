package objectstore

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// readTimeout is long, since a system call shows no progress by which a slow mount differs from a hung one.
	readTimeout = 2 * time.Minute
	// maxOpenReads limits the threads that a hung mount blocks.
	maxOpenReads = 256
	// writeTimeout is longer still, since an abandoned write goes on using the mount.
	writeTimeout = 10 * time.Minute
	// maxOpenWrites also limits the data that abandoned writes keep in memory.
	maxOpenWrites = 32
)

// boundedStore ends the wait for a request that ignores its context. An abandoned write may take effect later.
type boundedStore struct {
	Store
	openReads, openWrites chan struct{}
}

func newBoundedStore(inner Store) boundedStore {
	return boundedStore{inner, make(chan struct{}, maxOpenReads), make(chan struct{}, maxOpenWrites)}
}

func (s boundedStore) WriteObject(ctx context.Context, name string, data []byte) error {
	return s.runWrite(ctx, s.Store.WriteObject, name, data)
}

func (s boundedStore) CreateObject(ctx context.Context, name string, data []byte) error {
	return s.runWrite(ctx, s.Store.CreateObject, name, data)
}

func (s boundedStore) RemoveObject(ctx context.Context, name string) error {
	return s.runWrite(ctx, func(ctx context.Context, name string, _ []byte) error { return s.Store.RemoveObject(ctx, name) }, name, nil)
}

func (s boundedStore) runWrite(ctx context.Context, write func(context.Context, string, []byte) error, name string, data []byte) error {
	data = slices.Clone(data) // The caller may reuse its buffer after a timeout.
	_, err := runRequest(ctx, "write to "+s.String(), s.openWrites, writeTimeout, func() (struct{}, error) { return struct{}{}, write(ctx, name, data) })
	return err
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

func runRead[T any](ctx context.Context, s boundedStore, read func() (T, error)) (T, error) {
	return runRequest(ctx, "read from "+s.String(), s.openReads, readTimeout, read)
}

// runRequest holds one of slots until request returns, which may be after runRequest has.
func runRequest[T any](ctx context.Context, action string, slots chan struct{}, timeout time.Duration, request func() (T, error)) (zero T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var value T
	var err error
	done := make(chan struct{})
	select {
	case slots <- struct{}{}:
		go func() {
			value, err = request()
			<-slots
			close(done)
		}()
	case <-ctx.Done():
	}
	select {
	case <-done:
		return value, err
	case <-ctx.Done():
		return zero, fmt.Errorf("%s: %w", action, ctx.Err())
	}
}
