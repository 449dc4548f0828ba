//go:build !amd64

package batchaes

const hasKernel = false

func expandKey(*roundKeys, *[16]byte) { panic("expandKey requires hasKernel") }

func runKernel(*roundKeys, *byte, int, uint64, []uint32) { panic("runKernel requires hasKernel") }
