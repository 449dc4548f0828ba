package block

import (
	"strconv"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Format selects the encoding of a header and its body, and the rules that executed the body. Blocks of
// every format stay valid for ever. The zero value is the oldest format.
type Format uint8

const (
	// Format1 has no salt.
	Format1 Format = iota
	// Format2 adds Body.Salt.
	Format2
	// Format3 adds debt, limits, closures, callers, linked operations and the credits' details. A refund
	// can no longer be refunded.
	Format3
	// Format4 has the execution rules of cluster version 4.
	Format4
	// Format5 adds tagged fields, and has the execution rules of cluster version 5.
	Format5
	// Format6 has the execution rules of cluster version 6.
	Format6

	// NewestFormat is the newest format that this release reads and writes.
	NewestFormat = Format6
)

// NewFormat returns the format whose encodings start with version.
func NewFormat(version uint32) Format { return Format(version - 1) }

// GetClusterVersion is the inverse of NewFormat.
func (f Format) GetClusterVersion() uint32 { return uint32(f.getVersion()) }

func (f Format) String() string { return strconv.Itoa(int(f.getVersion())) }

// IsSalted reports whether a body has a Salt.
func (f Format) IsSalted() bool { return f >= Format2 }

func (f Format) getVersion() byte { return byte(f) + 1 }

func readFormat(reader *codec.Reader) Format {
	version := reader.ReadUint8()
	if version < Format1.getVersion() || version > NewestFormat.getVersion() {
		reader.Failf("format version is %d, expected %s to %s", version, Format1, NewestFormat)
		return Format1
	}
	return NewFormat(uint32(version))
}
