package store_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// Commit runs on the shard's loop, so the cost of a block with one return must not depend on the number of open diversions.
func TestKnownBugFirstReturnDoesNotIndexAllDiversions(t *testing.T) {
	const blockCount, paymentsPerBlock, maxBytesPerDiversion = 8, 2000, 32
	const shardCount, payer, payee = 64, 1, 65
	failOnError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	genesis := state.NewState(state.SaltKey{}, 1, shardCount, 2, func(uint64) state.Account { return state.Account{Balance: 1 << 30} })
	rules, err := new(block.LimitRules).WithProfile(block.Profile{Limits: block.Limits{block.MaxBalanceLimit: block.NewLimit(1 << 30)}})
	failOnError(err)
	builder := state.NewBuilder(genesis.Clone(), block.Hash{}, 1, 0, block.Hash{})
	builder.Configure(state.Settings{Format: block.NewestFormat, Rules: rules})
	scheduler := simulator.NewScheduler(1)
	process := scheduler.NewProcess()
	shardStore, err := store.Open(store.Options{
		FS: scheduler.NewDisk().Mount(process), Directory: "shard", Loop: process.NewLoop("shard"), Shard: 1, ShardCount: shardCount,
		LoadGenesis: func() (*state.State, error) { return genesis.Clone(), nil },
	})
	failOnError(err)
	commitBlock := func(operations ...block.Operation) (allocatedBytes uint64) {
		builder.OpenBlock(1)
		for index := range operations {
			if result := builder.Execute(&operations[index]).Result; result != block.ResultOK {
				t.Fatalf("operation %d has the result %s, expected %s", index, result, block.ResultOK)
			}
		}
		sealed := builder.Seal()
		shardStore.SaveBody(sealed.Header.BodyHash, sealed.EncodedBody, func() {})
		scheduler.RunFor(time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		failOnError(shardStore.Commit(&block.Entry{Header: sealed.Header, Height: block.Height(sealed.Header.Number), Timestamp: 1}, sealed.Body))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}

	var paymentID block.OperationID
	var diversionCount uint64
	for range blockCount {
		payments := make([]block.Operation, paymentsPerBlock)
		for index := range payments {
			diversionCount++
			binary.BigEndian.PutUint64(paymentID[:], diversionCount)
			payments[index] = block.Operation{ID: paymentID, From: payer, To: payee, Amount: 1}
		}
		commitBlock(payments...)
	}
	overflowID := block.NewOverflowAccountID(1, block.GenesisAsset, shardCount)
	allocatedBytes := commitBlock(block.Operation{
		ID: block.OperationID{9}, Kind: block.KindReturnOverflow, From: overflowID, To: payer, Amount: 1,
		Details: &block.Details{Target: block.Key{From: overflowID, ID: paymentID}},
	})
	if allocatedBytes > maxBytesPerDiversion*diversionCount {
		err = fmt.Errorf("the commit of one return allocated %d bytes for each open diversion, expected at most %d", allocatedBytes/diversionCount, maxBytesPerDiversion)
	}
	knownbug.ExpectFailure(t, "the commit of one return allocated", err)
}
