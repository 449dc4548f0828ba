package state

import (
	"fmt"
	"reflect"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// BuildOutbox returns the credits that an executed body sends to other shards.
func BuildOutbox(body *block.Body, shardCount int) (block.Outbox, error) {
	counts := make([]int, shardCount)
	for index := range body.Operations {
		body.Operations[index].VisitPayments(func(to block.AccountID, _ uint64) { counts[to.Shard(shardCount)]++ })
	}
	counts[body.Shard] = 0
	creditCount, segmentCount := 0, 0
	for destination, count := range counts {
		if count > block.MaxSegmentCredits {
			return nil, fmt.Errorf("%d credits to shard %d are above the limit of %d", count, destination, block.MaxSegmentCredits)
		}
		creditCount += count
		segmentCount += min(count, 1)
	}

	// The segments share one array, in which ends[destination] is the next position to fill.
	credits, ends := make([]block.Credit, creditCount), make([]int, shardCount)
	for destination := 1; destination < shardCount; destination++ {
		ends[destination] = ends[destination-1] + counts[destination-1]
	}
	for index := range body.Operations {
		operation := &body.Operations[index]
		operation.VisitPayments(func(to block.AccountID, amount uint64) {
			if destination := to.Shard(shardCount); destination != body.Shard {
				credits[ends[destination]] = operation.NewCredit(to, amount)
				ends[destination]++
			}
		})
	}
	outbox := make(block.Outbox, 0, segmentCount)
	for destination, end := range ends {
		if count := counts[destination]; count > 0 {
			outbox = append(outbox, block.NewSegment(block.ShardID(destination), credits[end-count:end:end]))
		}
	}
	return outbox, nil
}

// completeHeader fills in every field of header but ChainID, ParentHash and the two state roots,
// for a body that the state has just executed, and that started from previous. It returns the block's outbox.
func (s *summary) completeHeader(header *block.Header, previous *summary, body *block.Body, encodedBody []byte) (block.Outbox, error) {
	outbox, err := BuildOutbox(body, s.shardCount)
	if err != nil {
		return nil, err
	}
	header.BodyHash, header.Format = block.HashBody(encodedBody), body.Format
	header.OperationsRoot = block.ComputeOperationsRoot(body)
	header.OutboxRoot = outbox.ComputeRoot()
	header.Shard, header.Epoch, header.Number, header.Timestamp = body.Shard, body.Epoch, body.Number, body.Timestamp
	header.Weight, header.Rules = body.Weight(), body.Rules.GetID()
	header.AccountCount, header.TotalMoney, header.TotalDebt = s.accountCount, s.totalMoney, s.totalDebt
	header.Assets = s.ListAssets().ListChangesFrom(previous.ListAssets())
	header.Closures = body.ListClosures(s.shardCount)
	header.InboxCursor, header.InboxHash = s.inboxCursor, s.inboxHash
	return outbox, nil
}

// compareHeaders returns an error that names the first field in which the headers differ.
func compareHeaders(claimed, computed *block.Header) error {
	if *claimed == *computed {
		return nil
	}
	actual, expected := reflect.ValueOf(*claimed), reflect.ValueOf(*computed)
	index := 0
	for actual.Field(index).Equal(expected.Field(index)) {
		index++
	}
	return fmt.Errorf("block %d of shard %d: header field %s is %v, expected %v",
		claimed.Number, claimed.Shard, actual.Type().Field(index).Name, actual.Field(index), expected.Field(index))
}
