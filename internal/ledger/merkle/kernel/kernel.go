// Package kernel makes gohashtree use its AVX-512 kernel on the processors where that is the fastest.
//
// The library has no setting. While it is initialized, it prefers its SHA-NI kernel if cpuid reports that extension.
// Go initializes independent packages in order of their import paths, so this one runs first. All kernels give
// the same hashes, so another order would cost only time.
package kernel

import "github.com/klauspost/cpuid/v2"

// zen5Family is the first AMD family with 512-bit vector units.
const zen5Family = 0x1a

// On Zen 5 the AVX-512 kernel is 1.8 times as fast; see journal/state-tree.md. Other processors keep the
// library's choice: they were not measured, and the kernel omits the VZEROUPPER that Intel's need.
func init() {
	if cpu := &cpuid.CPU; cpu.VendorID == cpuid.AMD && cpu.Family >= zen5Family && cpu.Supports(cpuid.AVX512F, cpuid.AVX512VL) {
		cpu.Disable(cpuid.SHA)
	}
}
