package block

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/codec"
)

func newSampleBody() *Body {
	return &Body{
		Shard: 3, Epoch: 2, Number: 9, Timestamp: 1_800_000_000_000_000, Salt: Salt{7},
		Operations: []Operation{
			{ID: OperationID{1}, From: 3, To: 4, Amount: 250, Reference: "order 17"},
			{ID: OperationID{2}, From: 3, Amount: 3, Kind: KindSplit, Details: &Details{Legs: []Leg{{5, 1}, {6, 2}}}},
			{ID: OperationID{3}, From: 3, Kind: KindCapture, Details: &Details{
				Target: Key{3, OperationID{9}}, Resolved: Resolved{Account: 8, HoldSlot: 1, HoldAmount: 70},
			}},
		},
		Segments: []ConsumedSegment{{Position: 1, InboxSegment: InboxSegment{
			Height: 40, Credits: []Credit{{ID: OperationID{4}, From: 1, To: 3, Amount: 5}},
		}}},
	}
}

func newSampleRun() *Run {
	credits := newSampleBody().Segments[0].Credits
	return &Run{Proof: []byte("proof"), Blocks: []RunBlock{{
		Header: Header{ChainID: Hash{1}, Shard: 1, Epoch: 2, Number: 3, TotalMoney: 4, Weight: 5, IsSalted: true},
		Outbox: Outbox{NewSegment(0, credits), NewSegment(3, credits)},
	}}}
}

func TestEncodingsRoundTrip(t *testing.T) {
	body, err := DecodeBody(newSampleBody().Encode())
	if err != nil || !reflect.DeepEqual(body, newSampleBody()) {
		t.Errorf("DecodeBody returned %+v, %v", body, err)
	}
	run, err := DecodeRun(newSampleRun().Encode())
	if err != nil || !reflect.DeepEqual(run, newSampleRun()) {
		t.Errorf("DecodeRun returned %+v, %v", run, err)
	}
}

func TestHeaderHashCoversEveryField(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Header]()) {
		header := Header{IsSalted: true}
		value := reflect.ValueOf(&header).Elem().FieldByIndex(field.Index)
		if value.Kind() == reflect.Array {
			value = value.Index(0)
		}
		if value.Kind() == reflect.Bool {
			value.SetBool(false)
		} else {
			value.Set(reflect.ValueOf(1).Convert(value.Type()))
		}
		if header.Hash() == (&Header{IsSalted: true}).Hash() {
			t.Errorf("hash does not depend on %s", field.Name)
		}
	}
	if size := len(new(Entry).AppendEncoding(nil)); size != EntryBytes {
		t.Errorf("entry has %d bytes, expected %d", size, EntryBytes)
	}
}

func TestPruningKeepsOutboxRoot(t *testing.T) {
	outbox := newSampleRun().Blocks[0].Outbox
	pruned := ReadOutbox(codec.NewReader(outbox.AppendEncoding(nil, func(shard ShardID) bool { return shard == 3 })))
	if pruned[0].Credits != nil || len(pruned[1].Credits) != 1 || pruned.ComputeRoot() != outbox.ComputeRoot() {
		t.Errorf("pruned outbox is %+v", pruned)
	}
}

func TestAccountIDsAreDense(t *testing.T) {
	for _, shardCount := range []int{1, 3, 64} {
		counts := make([]uint64, shardCount)
		for id := AccountID(1); id < 200; id++ {
			shard, index := id.Shard(shardCount), id.Index(shardCount)
			counts[shard]++
			if index+1 != counts[shard] || NewAccountID(shard, index, shardCount) != id ||
				CountShardAccounts(uint64(id), shard, shardCount) != counts[shard] {
				t.Fatalf("account %d of %d shards has shard %d and index %d", id, shardCount, shard, index)
			}
		}
	}
}

func TestOperationPathsLeadToRoot(t *testing.T) {
	var operations []Operation
	for count := 1; count <= 70; count++ {
		operations = append(operations, Operation{Amount: uint64(count)})
		for position := range operations {
			root, salt, path := ProveOperation(&Body{Salt: Salt{1}, Operations: operations}, position)
			if ComputeRootFromPath(&operations[position], salt, position, count, path) != root {
				t.Fatalf("path of position %d of %d does not lead to the root", position, count)
			}
			if ComputeRootFromPath(&Operation{}, salt, position, count, path) == root {
				t.Fatalf("path of position %d of %d accepts another operation", position, count)
			}
		}
	}
}

func TestValidateNamesFieldAndValue(t *testing.T) {
	id := OperationID{1}
	overflow := &Details{Legs: []Leg{{2, MaxAmount}, {3, 1}}}
	for expected, operation := range map[string]Operation{
		"amount 0":                   {ID: id, From: 1, To: 2},
		"amount 9223372036854775808": {ID: id, From: 1, To: 2, Amount: MaxAmount + 1},
		"to 1 is equal to from":      {ID: id, From: 1, To: 1, Amount: 1},
		"from 0":                     {ID: id, To: 1, Amount: 1},
		"id 00000000":                {From: 1, To: 2, Amount: 1},
		"credits[1]: amount 1":       {ID: id, From: 1, Kind: KindSplit, Details: overflow},
		"to 2 does not apply":        {ID: id, From: 1, To: 2, Kind: KindFreeze},
		"hold ID":                    {ID: id, From: 1, Kind: KindVoid},
	} {
		if err := operation.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate returned %v, expected %q", err, expected)
		}
	}
	for _, operation := range newSampleBody().Operations {
		if err := operation.Validate(); err != nil {
			t.Error(err)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(newSampleBody().Encode())
	f.Add(newSampleRun().Encode())
	f.Add(EncodeOperations(newSampleBody().Operations))
	f.Add(new(Entry).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if body, err := DecodeBody(data); err == nil {
			if again, err := DecodeBody(body.Encode()); err != nil || !bytes.Equal(again.Encode(), body.Encode()) {
				t.Errorf("body does not round-trip: %v", err)
			}
		}
		if operations, err := DecodeOperations(data); err == nil {
			if again, err := DecodeOperations(EncodeOperations(operations)); err != nil || len(again) != len(operations) {
				t.Errorf("operations do not round-trip: %v", err)
			}
		}
		if run, err := DecodeRun(data); err == nil && !bytes.Equal(run.Encode(), data) {
			t.Error("run does not round-trip")
		}
		if entry, err := DecodeEntry(data); err == nil && !bytes.Equal(entry.AppendEncoding(nil), data) {
			t.Error("entry does not round-trip")
		}
	})
}
