package state_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// benchmarkAccountCount is spread over several builders that take turns, as a node's shards do, so that
// their trees do not stay in the processor's cache.
const benchmarkAccountCount = 25_000_000

// BenchmarkBlock reports each role's time per transfer. Accounts are uniformly random, 30% of the
// transfers leave the shard, and as many credits arrive. weight counts both.
func BenchmarkBlock(b *testing.B) {
	for _, accountCount := range []uint64{625_000, 6_250_000} {
		for _, weight := range []int{300, 1500, block.MaxWeight} {
			b.Run(fmt.Sprintf("accounts=%d/weight=%d", accountCount, weight), func(b *testing.B) {
				benchmarkBlocks(b, accountCount, weight, state.Settings{Format: block.NewestFormat}, 0, state.Account{})
			})
		}
	}
}

// BenchmarkLimitedAccounts is BenchmarkBlock with a daily limit on some or all accounts. They have extensions in format 4,
// and long records in format 5.
func BenchmarkLimitedAccounts(b *testing.B) {
	for _, percent := range []uint64{1, 100} {
		for _, format := range []block.Format{block.Format4, block.Format5} {
			b.Run(fmt.Sprintf("percent=%d/format=%s", percent, format), func(b *testing.B) {
				limited := state.Account{Balance: richBalance, Limits: block.Limits{block.NewLimit(richBalance)}, Counters: [4]state.Counter{{Sum: 5000}}}
				benchmarkBlocks(b, 625_000, 1500, state.Settings{Format: format}, percent, limited)
			})
		}
	}
}

// BenchmarkProfiles is BenchmarkBlock with a profile of all five limits on all accounts. Each has all four sums, or is dormant.
func BenchmarkProfiles(b *testing.B) {
	profile := block.Profile{ProfileKey: block.ProfileKey{Code: 1}}
	copy(profile.Limits[:], slices.Repeat([]block.Limit{block.NewLimit(2 * richBalance)}, len(profile.Limits)))
	rules, err := new(block.LimitRules).WithProfile(profile)
	requireNoError(b, err)
	day, month := state.Counter{Sum: 5000, Period: rules.GetOffset().GetDay(benchmarkTime)}, state.Counter{Sum: 100_000, Period: rules.GetOffset().GetMonth(benchmarkTime)}
	for position, counters := range [][4]state.Counter{{day, month, day, month}, {}} {
		b.Run([]string{"active", "dormant"}[position], func(b *testing.B) {
			benchmarkBlocks(b, 625_000, 1500, state.Settings{Format: block.NewestFormat, Rules: rules}, 100, state.Account{Balance: richBalance, Code: 1, Counters: counters})
		})
	}
}

var benchmarkTime = block.NewTimestamp(time.Date(2030, 1, 15, 12, 0, 0, 0, time.UTC))

func benchmarkBlocks(b *testing.B, accountCount uint64, weight int, settings state.Settings, limitedPercent uint64, limited state.Account) {
	var builders []*state.Builder
	var replicas []*state.State
	for range benchmarkAccountCount / accountCount {
		shardState := state.NewState(state.SaltKey{}, 1, 64, accountCount, func(uint64) state.Account { return state.Account{Balance: richBalance} })
		// Accounts get their limits in another order than that of their indexes.
		for _, index := range rand.New(rand.NewPCG(3, 4)).Perm(int(accountCount))[:accountCount*limitedPercent/100] {
			shardState.SetAccount(settings.Format, uint64(index), limited)
		}
		builder := state.NewBuilder(shardState, block.Hash{1}, 1, 0, block.Hash{})
		builder.Configure(settings)
		builders, replicas = append(builders, builder), append(replicas, builder.State().Clone())
	}
	durations := map[string][]time.Duration{}
	measure := func(name string, run func()) {
		start := time.Now()
		run()
		durations[name] = append(durations[name], time.Since(start))
	}
	random, witnessBytes := rand.New(rand.NewPCG(1, 2)), 0
	transfers := make([]block.Operation, weight*10/13)
	segment := block.InboxSegment{Credits: make([]block.Credit, weight-len(transfers))}
	runBlock := func() {
		segment.Height++
		builder, replica := builders[int(segment.Height)%len(builders)], replicas[int(segment.Height)%len(builders)]
		generateTraffic(random, accountCount, transfers, segment.Credits)
		var sealed *state.SealedBlock
		measure("execute", func() {
			builder.OpenBlock(benchmarkTime)
			builder.ConsumeSegment(segment)
			for index := range transfers {
				builder.Execute(&transfers[index])
			}
		})
		var closed *state.ClosedBlock
		measure("close", func() { closed = builder.CloseBlock() })
		measure("seal", func() { sealed = closed.Seal() })
		measure("verify", func() { requireNoError(b, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness)) })
		measure("apply", func() {
			requireNoError(b, replica.ApplyBody(sealed.Body, func(uint64, state.ShortWords) {}))
		})
		witnessBytes += len(sealed.Witness)
	}
	// A builder's first block also grows its buffers.
	for range builders {
		runBlock()
	}
	clear(durations)
	witnessBytes = 0
	for b.Loop() {
		runBlock()
	}
	transferCount := float64(b.N * len(transfers))
	for name, samples := range durations {
		var total time.Duration
		for _, sample := range samples {
			total += sample
		}
		b.ReportMetric(float64(total)/transferCount, name+"-ns")
		if name == "close" || name == "seal" {
			slices.Sort(samples)
			for _, percent := range []int{50, 99, 100} {
				b.ReportMetric(float64(samples[(len(samples)-1)*percent/100].Microseconds()), fmt.Sprintf("%s-p%d-µs/block", name, percent))
			}
		}
	}
	b.ReportMetric(float64(witnessBytes)/transferCount, "witness-B")
}

func generateTraffic(random *rand.Rand, accountCount uint64, transfers []block.Operation, credits []block.Credit) {
	drawAccount := func(shard block.ShardID) block.AccountID {
		return block.NewAccountID(shard, random.Uint64N(accountCount), 64)
	}
	for index := range transfers {
		transfer := &transfers[index]
		binary.BigEndian.PutUint64(transfer.ID[:], random.Uint64())
		transfer.From, transfer.To, transfer.Amount = drawAccount(1), drawAccount(1), 1+random.Uint64N(5000)
		if random.IntN(10) < 3 || transfer.To == transfer.From {
			transfer.To = drawAccount(2 + block.ShardID(random.IntN(62)))
		}
	}
	for index := range credits {
		credits[index] = block.Credit{From: drawAccount(2), To: drawAccount(1), Amount: 1 + random.Uint64N(5000)}
	}
}

// BenchmarkTreeBuild measures NewBuilder, for which a failover waits, and ComputeRoot, which a snapshot runs.
func BenchmarkTreeBuild(b *testing.B) {
	for _, accountCount := range []uint64{625_000, 6_250_000} {
		shardState := newRichBuilder(accountCount).State()
		b.Run(fmt.Sprintf("NewBuilder/accounts=%d", accountCount), func(b *testing.B) {
			for b.Loop() {
				state.NewBuilder(shardState, block.Hash{}, 1, 0, block.Hash{})
			}
		})
		b.Run(fmt.Sprintf("ComputeRoot/accounts=%d", accountCount), func(b *testing.B) {
			for b.Loop() {
				shardState.ComputeRoot()
			}
		})
	}
}
