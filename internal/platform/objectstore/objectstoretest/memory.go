// Package objectstoretest has an object store in memory, into which tests inject faults.
package objectstoretest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// Operation is the kind of a request.
type Operation int

// The kinds of requests. A write is reported twice, so that a hook can fail it before or after it takes effect.
const (
	Read Operation = iota
	List
	BeforeWrite
	AfterWrite
)

// Memory implements objectstore.Store. It starts no goroutine and reads no clock.
type Memory struct {
	// Hook, if not nil, is called for each request. Its error fails the request.
	Hook func(operation Operation, name string) error
	// Corrupt, if not nil, may modify the data that a read returns.
	Corrupt func(name string, data []byte)

	location string
	shared   *content
}

type content struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// New returns an empty store.
func New(location string) *Memory {
	return &Memory{location: location, shared: &content{objects: map[string][]byte{}}}
}

// Connect returns another client of the same objects, without hooks.
func (m *Memory) Connect() *Memory { return &Memory{location: m.location, shared: m.shared} }

// Copy returns an independent copy of the objects at another location.
func (m *Memory) Copy(location string) *Memory {
	m.shared.mutex.Lock()
	defer m.shared.mutex.Unlock()
	return &Memory{location: location, shared: &content{objects: maps.Clone(m.shared.objects)}}
}

// ListNames returns the names of all objects that start with prefix, in ascending order.
func (m *Memory) ListNames(prefix string) []string {
	m.shared.mutex.Lock()
	defer m.shared.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.shared.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// DeleteObject removes an object.
func (m *Memory) DeleteObject(name string) {
	m.shared.mutex.Lock()
	defer m.shared.mutex.Unlock()
	delete(m.shared.objects, name)
}

func (m *Memory) String() string { return m.location }

func (m *Memory) runHook(operation Operation, name string) error {
	if m.Hook == nil {
		return nil
	}
	return m.Hook(operation, name)
}

// WriteObject implements objectstore.Store.
func (m *Memory) WriteObject(_ context.Context, name string, data []byte) error {
	return m.putObject(name, data, true)
}

// CreateObject implements objectstore.Store.
func (m *Memory) CreateObject(_ context.Context, name string, data []byte) error {
	return m.putObject(name, data, false)
}

// RemoveObject implements objectstore.Store. Its hook is BeforeWrite.
func (m *Memory) RemoveObject(_ context.Context, name string) error {
	err := m.runHook(BeforeWrite, name)
	if err == nil {
		m.DeleteObject(name)
	}
	return err
}

func (m *Memory) putObject(name string, data []byte, mayReplace bool) error {
	if err := m.runHook(BeforeWrite, name); err != nil {
		return err
	}
	m.shared.mutex.Lock()
	_, exists := m.shared.objects[name]
	if mayReplace || !exists {
		m.shared.objects[name] = slices.Clone(data)
	}
	m.shared.mutex.Unlock()
	if exists && !mayReplace {
		return objectstore.ErrExists
	}
	return m.runHook(AfterWrite, name)
}

// ReadObject implements objectstore.Store.
func (m *Memory) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return m.ReadRange(ctx, name, 0, -1)
}

// ReadRange implements objectstore.Store. A negative size reads to the end.
func (m *Memory) ReadRange(_ context.Context, name string, offset int64, size int) ([]byte, error) {
	if err := m.runHook(Read, name); err != nil {
		return nil, err
	}
	m.shared.mutex.Lock()
	data, exists := m.shared.objects[name]
	m.shared.mutex.Unlock()
	switch {
	case !exists:
		return nil, objectstore.ErrNotFound
	case int(offset)+size > len(data):
		return nil, objectstore.ErrTruncated
	case size >= 0:
		data = data[offset:][:size]
	}
	data = slices.Clone(data)
	if m.Corrupt != nil {
		m.Corrupt(name, data)
	}
	return data, nil
}

// ListChildren implements objectstore.Store.
func (m *Memory) ListChildren(_ context.Context, directory string) (objectstore.Listing, error) {
	if err := m.runHook(List, directory); err != nil {
		return nil, err
	}
	m.shared.mutex.Lock()
	defer m.shared.mutex.Unlock()
	children, prefix := objectstore.Listing{}, directory+"/"
	for name, data := range m.shared.objects {
		if relativeName, isInside := strings.CutPrefix(name, prefix); isInside {
			child, _, _ := strings.Cut(relativeName, "/")
			children[child] = int64(len(data))
		}
	}
	return children, nil
}
