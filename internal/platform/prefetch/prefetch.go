// Package prefetch starts to load memory into the processor's cache, so that the cache misses overlap with other work.
package prefetch

// Elements prefetches the cache line at each array[index*stride]. An index out of range is ignored.
func Elements(array []byte, stride int, indexes []uint32) { prefetchElements(array, stride, indexes) }
