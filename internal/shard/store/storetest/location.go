// Package storetest has a history location in memory, for tests of a store and its readers.
package storetest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

// Location implements store.Location without a cache.
type Location struct {
	// Objects has the hooks for faults. Each block is an object too.
	Objects *objectstoretest.Memory
	// ReadCount counts the read requests, and PrefetchCount the calls of PrefetchPages.
	ReadCount, PrefetchCount atomic.Int64
	// IsDown fails every request.
	IsDown atomic.Bool

	entries map[block.Height]block.Entry
}

// NewLocation returns an empty location.
func NewLocation() *Location {
	l := &Location{Objects: objectstoretest.New("test"), entries: map[block.Height]block.Entry{}}
	l.Objects.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.Read {
			l.ReadCount.Add(1)
		}
		if l.IsDown.Load() {
			return errors.New("the location is down")
		}
		return nil
	}
	return l
}

func formatName(prefix string, hash block.Hash) string { return fmt.Sprintf("%s-%x", prefix, hash[:]) }

// AddBlock must not run concurrently with another method.
func (l *Location) AddBlock(entry block.Entry, body []byte) {
	l.entries[entry.Height] = entry
	_ = l.Objects.Connect().WriteObject(context.Background(), formatName("blocks/body", entry.Header.BodyHash), body) // Without hooks it cannot fail.
}

// WriteObject implements store.Location.
func (l *Location) WriteObject(ctx context.Context, prefix string, data []byte) (string, error) {
	name := formatName(prefix, sha256.Sum256(data))
	return name, l.Objects.WriteObject(ctx, name, data)
}

// ReadObject implements store.Location.
func (l *Location) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, err := l.Objects.ReadObject(ctx, name)
	if suffix := formatName("", sha256.Sum256(data)); err == nil && name[len(name)-len(suffix):] != suffix {
		return nil, fmt.Errorf("object %s does not match its hash", name)
	}
	return data, err
}

// ReadRange implements store.Location.
func (l *Location) ReadRange(ctx context.Context, name string, offset int64, size int, verify func([]byte) error) ([]byte, error) {
	data, err := l.Objects.ReadRange(ctx, name, offset, size)
	if err == nil {
		err = verify(slices.Clip(data))
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// ReadBlock implements store.Location.
func (l *Location) ReadBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	entry := l.entries[height]
	body, err := l.ReadObject(ctx, formatName("blocks/body", entry.Header.BodyHash))
	return entry, body, err
}

// ReadUploadedBlock implements store.Location.
func (l *Location) ReadUploadedBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	return l.ReadBlock(ctx, height)
}

// PrefetchPages implements store.Location.
func (l *Location) PrefetchPages(context.Context, block.Timestamp, block.Height) {
	l.PrefetchCount.Add(1)
}
