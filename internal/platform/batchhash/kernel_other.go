//go:build !amd64

package batchhash

const hasKernel = false

func hashLanes(*digestRows, *[laneCount][laneBytes]byte, int) {
	panic("hashLanes requires hasKernel")
}

func hashPairLanes(_, _ []byte, _, _ *[PairLaneCount]uint32) {
	panic("hashPairLanes requires hasKernel")
}
