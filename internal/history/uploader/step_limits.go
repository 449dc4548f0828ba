package uploader

import (
	"cmp"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	minStepBlocks, maxStepBlocks = 4, query.MaxBodiesCount
	// The limit of a step's weight is between these, which are about 25 and 100 MB of plain transfers.
	minStepWeight, maxStepWeight = 100 * block.MaxWeight, 400 * block.MaxWeight
)

// stepLimits sizes the steps. A large step shares its round trips among more blocks, but one that outlasts uploadInterval
// and takeoverStep makes another node compete for the upload. The zero value is that before the first step.
type stepLimits struct {
	blockCount, weight int
}

func (l *stepLimits) getBlockCount() int { return cmp.Or(l.blockCount, maxStepBlocks) }

func (l *stepLimits) getWeight() int { return max(l.weight, minStepWeight) }

// recordFetch follows the fetch of blockCount blocks. After an outage, a link may be too slow for a whole step within bodiesTimeout.
func (l *stepLimits) recordFetch(blockCount int, err error) {
	limit := l.getBlockCount()
	l.blockCount = min(limit+limit/4, maxStepBlocks)
	if err != nil {
		l.blockCount = max(blockCount/2, minStepBlocks)
	}
}

// recordStep follows a step of weight whose fetch or write, whichever was slower, took duration. It allows the weight that
// would have taken uploadInterval.
func (l *stepLimits) recordStep(weight int, duration time.Duration) {
	l.weight = int(min(float64(weight)*float64(uploadInterval)/float64(max(duration, 1)), maxStepWeight))
}
