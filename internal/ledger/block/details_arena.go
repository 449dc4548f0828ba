package block

// maxArenaChunk is the number of operations whose details, or legs, share an allocation.
const maxArenaChunk = 64

// detailsArena allocates the details of a list of operations in chunks. The zero value is ready for use.
type detailsArena struct {
	// details and legs are the unused ends of the newest chunks.
	details []Details
	legs    []Leg
	// chunks has every chunk of details if isReused is set. The first usedCount of them are in use.
	isReused  bool
	chunks    [][]Details
	usedCount int
}

// reset makes all details available again, from now on.
func (a *detailsArena) reset() { a.isReused, a.details, a.usedCount = true, nil, 0 }

// allocateDetails returns a zero value. At most maxCount calls remain, including this one.
func (a *detailsArena) allocateDetails(maxCount int) *Details {
	if len(a.details) == 0 {
		a.details = a.takeChunk(min(maxCount, maxArenaChunk))
	}
	details := &a.details[0]
	a.details = a.details[1:]
	return details
}

func (a *detailsArena) takeChunk(count int) []Details {
	if !a.isReused {
		return make([]Details, count)
	}
	if a.usedCount == len(a.chunks) {
		a.chunks = append(a.chunks, make([]Details, count))
	} else {
		clear(a.chunks[a.usedCount])
	}
	a.usedCount++
	return a.chunks[a.usedCount-1]
}

func (a *detailsArena) allocateLegs(legCount, maxCount int) []Leg {
	if len(a.legs) < legCount {
		a.legs = make([]Leg, max(legCount, min(legCount*maxCount, 2*maxArenaChunk)))
	}
	legs := a.legs[:legCount:legCount]
	a.legs = a.legs[legCount:]
	return legs
}
