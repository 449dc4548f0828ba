package batchaes

import "golang.org/x/sys/cpu"

var hasKernel = cpu.X86.HasAES && cpu.X86.HasSSE41

//go:noescape
func expandKey(keys *roundKeys, key *[16]byte)

// runKernel is EncryptIndexes for at least one index.
//
//go:noescape
func runKernel(keys *roundKeys, output *byte, stride int, prefix uint64, indexes []uint32)
