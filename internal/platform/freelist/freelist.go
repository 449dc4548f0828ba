// Package freelist reuses buffers that are large and rarely needed, such as those for one block.
//
// A sync.Pool keeps one object for each core where no other core finds it. With a few uses a second and many cores, most of
// its buffers are therefore new and have to grow again. See journal/cost-of-a-transfer.md.
package freelist

import (
	"runtime"
	"sync"
)

// List holds unused objects. One that stays unused for a whole cycle of the garbage collector is freed. The zero value is
// ready for concurrent use.
type List[T any] struct {
	mutex sync.Mutex
	// objects is a stack. Its first idleCount elements have not been used since the last collection.
	objects   []*T
	idleCount int
	// isWatching is set while the next collection will call dropIdle.
	isWatching bool
}

// Get returns the most recent argument of Put, or else a zero value.
func (l *List[T]) Get() *T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.objects) - 1
	if last < 0 {
		return new(T)
	}
	object := l.objects[last]
	l.objects[last] = nil
	l.objects, l.idleCount = l.objects[:last], min(l.idleCount, last)
	return object
}

// Put takes ownership of object.
func (l *List[T]) Put(object *T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.objects = append(l.objects, object)
	l.watchCollection()
}

func (l *List[T]) watchCollection() {
	if !l.isWatching && len(l.objects) > 0 {
		l.isWatching = true
		runtime.AddCleanup(new(*byte), (*List[T]).dropIdle, l)
	}
}

func (l *List[T]) dropIdle() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.objects = append([]*T(nil), l.objects[l.idleCount:]...)
	l.idleCount, l.isWatching = len(l.objects), false
	l.watchCollection()
}
