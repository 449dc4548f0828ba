package prefetch

//go:noescape
func prefetchElements(array []byte, stride int, indexes []uint32)
