//go:build !amd64

package prefetch

import "runtime"

// prefetchElements uses ordinary loads, which overlap only with each other.
func prefetchElements(array []byte, stride int, indexes []uint32) {
	var sum byte
	for _, index := range indexes {
		if offset := int(index) * stride; offset < len(array) {
			sum += array[offset]
		}
	}
	runtime.KeepAlive(sum)
}
