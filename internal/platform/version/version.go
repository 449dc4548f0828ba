package version

import (
	"fmt"
	"runtime/debug"
)

const (
	// Min is the oldest cluster version in which this release can run. It still reads the data of every earlier one,
	// on which the orderers activate Min before they serve a node.
	Min = 4
	// Max is the newest cluster version that this release understands. A new cluster starts in it.
	Max = 6

	// V4 is the first cluster version with block.Format4.
	V4 = 4
	// V5 is the first cluster version with block.Format5.
	V5 = 5
	// V6 is the first cluster version with the rules that the package comment lists.
	V6 = 6
)

// release is set by scripts/release with -ldflags -X.
var release string

// GetRelease returns the name of this build.
func GetRelease() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// Range holds the cluster versions from Min to Max, inclusive.
type Range struct{ Min, Max uint32 }

// Overlaps reports whether some version is in both ranges.
func (r Range) Overlaps(other Range) bool { return max(r.Min, other.Min) <= min(r.Max, other.Max) }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("cluster version %d", r.Min)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Min, r.Max)
}
