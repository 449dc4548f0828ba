package merkle

import (
	_ "unsafe" // for go:linkname

	"github.com/klauspost/cpuid/v2"
)

// prefersSHAExtensions is gohashtree's choice of its SHA-NI kernel over its AVX-512 kernel, for which it
// has no setting. Both give the same hashes. If a later version renames the variable, this one has no effect.
//
//go:linkname prefersSHAExtensions github.com/prysmaticlabs/gohashtree.hasShani
var prefersSHAExtensions bool

// zen5Family is the first AMD family with 512-bit vector units.
const zen5Family = 0x1a

// On Zen 5 the AVX-512 kernel is 1.8 times as fast; see journal/state-tree.md. Other processors keep the
// library's choice: they were not measured, and the kernel omits the VZEROUPPER that Intel's need.
func init() {
	if cpu := &cpuid.CPU; cpu.VendorID == cpuid.AMD && cpu.Family >= zen5Family && cpu.Supports(cpuid.AVX512F, cpuid.AVX512VL) {
		prefersSHAExtensions = false
	}
}
