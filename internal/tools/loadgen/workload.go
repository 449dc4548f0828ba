package loadgen

import (
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// transfersPerSchedule is the rate that one goroutine generates and submits with room to spare.
const transfersPerSchedule = 400_000

// payment is a transfer with its scheduled time.
type payment struct {
	offset time.Duration
	// id is zero for a generated payment, which gets its ID when it is submitted.
	id               uuid.UUID
	from, to, amount uint64
	// hot is set if the payment involves a hot shard or the hot account, which is also the first under Skew.
	hot  bool
	kind client.Kind
	// feeAccount is the second payee of a split.
	feeAccount uint64
	// earlierID is the hold of a capture, or the payment of a refund. It is set when the operation is due.
	earlierID uuid.UUID
}

// schedule yields payments by ascending offset, and the same ones on every iteration.
type schedule = iter.Seq[payment]

// accountSpace is a generator's partition of the accounts. A row is an index into one shard's part of it.
type accountSpace struct {
	partition, partitionCount uint64
	rowCounts                 []uint64
}

func newAccountSpace(shards []*pollardv1.ShardRoute, traffic *Traffic) *accountSpace {
	space := &accountSpace{partition: traffic.Partition, partitionCount: traffic.PartitionCount}
	for _, shard := range shards {
		accountCount := shard.GetAccountCount()
		if shard.OriginalAccountCount != nil {
			accountCount = shard.GetOriginalAccountCount()
		}
		space.rowCounts = append(space.rowCounts, (accountCount+space.partitionCount-1-space.partition)/space.partitionCount)
	}
	return space
}

func (s *accountSpace) getAccount(shard int, row uint64) uint64 {
	return uint64(block.NewAccountID(block.ShardID(shard), row*s.partitionCount+s.partition, len(s.rowCounts)))
}

// locateAccount is the inverse of getAccount.
func (s *accountSpace) locateAccount(account uint64) (shard int, row uint64) {
	id := block.AccountID(account)
	return int(id.Shard(len(s.rowCounts))), id.Index(len(s.rowCounts)) / s.partitionCount
}

// workload draws payments. It draws one party from the skewed distribution, and the other uniformly
// from the same shard or, for the cross-shard share, from another.
type workload struct {
	Traffic
	space *accountSpace
	// shards lists the shards with at least two accounts, starting with that of account 1. The hot shards
	// are its first elements, and the hot account is row 0 of the first.
	shards []int
	// ranks is over all accounts, and rowRanks over the rows of a shard of mean size.
	ranks, rowRanks *zipf
}

func newWorkload(traffic Traffic, space *accountSpace) (*workload, error) {
	w := &workload{Traffic: traffic, space: space}
	var accountCount uint64
	for position := range space.rowCounts {
		if shard := (position + 1) % len(space.rowCounts); space.rowCounts[shard] >= 2 {
			w.shards = append(w.shards, shard)
			accountCount += space.rowCounts[shard]
		}
	}
	if len(w.shards) == 0 {
		return nil, errors.New("no shard has two accounts for this generator: create the cluster with more accounts")
	}
	w.ranks, w.rowRanks = newZipf(accountCount, w.Skew), newZipf(accountCount/uint64(len(w.shards)), w.Skew)
	return w, checkRange("hot-shards", w.HotShards, 0, len(w.shards))
}

// createSchedules divides rate x duration evenly spaced payments among as many schedules as the rate needs.
func (w *workload) createSchedules(rate float64, duration time.Duration) []schedule {
	schedules := make([]schedule, int(math.Ceil(rate/transfersPerSchedule)))
	paymentCount := max(1, int(math.Round(rate*duration.Seconds())))
	for first := range schedules {
		schedules[first] = func(yield func(payment) bool) {
			random := rand.New(rand.NewPCG(w.Seed, w.Partition<<32|uint64(first)))
			for sequence := first; sequence < paymentCount; sequence += len(schedules) {
				next := w.drawPayment(random)
				next.offset = time.Duration(float64(sequence) / rate * float64(time.Second))
				if !yield(next) {
					return
				}
			}
		}
	}
	return schedules
}

func (w *workload) drawPayment(random *rand.Rand) payment {
	position, row, hotDraw := 0, uint64(0), random.Float64()
	if hotDraw >= w.HotPayer+w.HotPayee {
		position, row = w.drawPayee(random)
	}
	otherPosition, otherRow := w.drawCounterparty(random, position, row)
	next := payment{
		from: w.space.getAccount(w.shards[otherPosition], otherRow), to: w.space.getAccount(w.shards[position], row),
		amount: 1 + random.Uint64N(w.MaxAmount), hot: min(position, otherPosition) < w.HotShards,
	}
	if hotDraw < w.HotPayer {
		next.from, next.to = next.to, next.from
	}
	if w.HotPayer+w.HotPayee+w.Skew > 0 && (position == 0 && row == 0 || otherPosition == 0 && otherRow == 0) {
		next.hot = true
	}
	w.drawKind(random, &next)
	return next
}

// drawPayee returns a position in w.shards and a row.
func (w *workload) drawPayee(random *rand.Rand) (position int, row uint64) {
	switch {
	case w.HotShards > 0 && random.Float64() < w.HotShardShare:
		position, row = random.IntN(w.HotShards), w.rowRanks.drawIndex(random)
	case w.SkewPerShard:
		position, row = random.IntN(len(w.shards)), w.rowRanks.drawIndex(random)
	default:
		index := w.ranks.drawIndex(random)
		position, row = int(index%uint64(len(w.shards))), index/uint64(len(w.shards))
	}
	return position, row % w.space.rowCounts[w.shards[position]]
}

func (w *workload) drawCounterparty(random *rand.Rand, position int, row uint64) (int, uint64) {
	if len(w.shards) > 1 && random.Float64() < w.CrossShard {
		position = (position + 1 + random.IntN(len(w.shards)-1)) % len(w.shards)
		return position, random.Uint64N(w.space.rowCounts[w.shards[position]])
	}
	rowCount := w.space.rowCounts[w.shards[position]]
	return position, (row + 1 + random.Uint64N(rowCount-1)) % rowCount
}
