// Package prefetch starts to load memory into the processor's cache, so that the cache misses overlap with other work.
package prefetch

import "unsafe"

// Elements prefetches the cache line at each array[index*stride]. An index out of range is ignored.
func Elements(array []byte, stride int, indexes []uint32) { prefetchElements(array, stride, indexes) }

// Items is Elements for an array of any type.
func Items[T any](array []T, indexes []uint32) {
	size := int(unsafe.Sizeof(*new(T)))
	prefetchElements(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), len(array)*size), size, indexes)
}
