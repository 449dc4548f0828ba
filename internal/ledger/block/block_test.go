package block

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

func newSampleBody() *Body {
	detailed := Credit{ID: OperationID{5}, From: 1, To: 3, Amount: 5, Kind: KindCapture}
	detailed.SetDetails(CreditDetails{TargetID: OperationID{2}, RefundableAmount: 9, HasRefunder: true})
	return &Body{
		Format: Format3, DebtLimit: 77, Shard: 3, Epoch: 2, Number: 9, Timestamp: 1_800_000_000_000_000, Salt: Salt{7},
		Operations: []Operation{
			{ID: OperationID{1}, From: 3, To: 4, Amount: 250, Reference: "order 17"},
			{ID: OperationID{2}, From: 3, Amount: 3, Kind: KindSplit, Details: &Details{Legs: []Leg{{5, 1}, {6, 2}}}},
			{ID: OperationID{3}, From: 3, Kind: KindCapture, Details: &Details{
				Target: Key{3, OperationID{9}}, Resolved: Resolved{Account: 8, HoldSlot: 1, HoldAmount: 70},
			}},
			{ID: OperationID{5}, From: 3, Amount: 3, Kind: KindCapture, Caller: 300, Details: &Details{
				Target: Key{3, OperationID{9}}, Legs: []Leg{{5, 1}, {6, 2}}, Extension: Extension{Refunder: 6, Link: Link{1, 2}},
				Resolved: Resolved{HoldReference: "order 18", SendsTarget: true},
			}},
			{ID: OperationID{6}, From: 3, To: 4, Amount: 1, Details: &Details{Extension: Extension{Force: true}}},
			{ID: OperationID{7}, From: 3, Kind: KindSetLimits, Details: &Details{Extension: Extension{Limits: LimitChange{5, NoLimit, true, true}}}},
			{ID: OperationID{8}, To: 9, Kind: KindReserveReference, Details: &Details{Shard: 3, Extension: Extension{ReservedShard: 2}}},
		},
		Segments: []ConsumedSegment{{Position: 1, InboxSegment: InboxSegment{
			Height: 40, Credits: []Credit{{ID: OperationID{4}, From: 1, To: 3, Amount: 5}, detailed},
		}}},
	}
}

func newSampleRun() *Run {
	credits := newSampleBody().Segments[0].Credits
	return &Run{Proof: []byte("proof"), Blocks: []RunBlock{{
		Header: Header{ChainID: Hash{1}, Shard: 1, Epoch: 2, Number: 3, TotalMoney: 4, Weight: 5, Format: Format3, TotalDebt: 6, Closures: "\x07"},
		Outbox: Outbox{NewSegment(0, credits), NewSegment(3, credits)},
	}}}
}

func TestEncodingsRoundTrip(t *testing.T) {
	body, err := DecodeBody(newSampleBody().Encode())
	if err != nil || !reflect.DeepEqual(body, newSampleBody()) {
		t.Errorf("DecodeBody returned %+v, %v", body, err)
	}
	run, err := DecodeRun(newSampleRun().Encode())
	expected := newSampleRun()
	for index, segment := range expected.Blocks[0].Outbox {
		segment.Encoded, segment.Summaries, segment.Credits = AppendCredits(nil, segment.Credits), segment.ListSummaries(), nil
		expected.Blocks[0].Outbox[index] = segment
	}
	if err != nil || !reflect.DeepEqual(run, expected) {
		t.Errorf("DecodeRun returned %+v, %v", run, err)
	}
}

func TestLateDebitsHaveOneEncoding(t *testing.T) {
	body := newSampleBody()
	body.Format = Format4
	prefix := body.Encode()
	body.LateDebits[DailyDebitLimit] = LateDebits{3: 20, 300: MaxAmount}
	encoded := body.Encode()
	if decoded, err := DecodeBody(encoded); err != nil || !reflect.DeepEqual(decoded, body) {
		t.Errorf("DecodeBody returned %+v, %v", decoded, err)
	}
	if size := body.VisitEncodings(func(int, []byte) {}); size != len(encoded) {
		t.Errorf("VisitEncodings returned %d, expected %d", size, len(encoded))
	}
	for _, suffix := range [][]byte{{0}, {1, 3, 0}, {2, 3, 1, 3, 1}, {2, 4, 1, 3, 1}, {2, 3, 1}} {
		if _, err := DecodeBody(append(bytes.Clone(prefix), suffix...)); err == nil {
			t.Errorf("DecodeBody accepted the late debits %v", suffix)
		}
	}
	body.Format = Format3
	if _, err := DecodeBody(body.Encode()); err == nil {
		t.Error("DecodeBody accepted late debits in format 3")
	}
}

func TestDecoderVisitsTheEncodingsOfItsLastBody(t *testing.T) {
	var decoder BodyDecoder
	body := newSampleBody()
	for _, operations := range [][]Operation{body.Operations, slices.Concat(body.Operations, body.Operations), body.Operations} {
		body.Operations = operations
		encoded, actual, expected := body.Encode(), map[int]string{}, map[int]string{}
		if _, err := decoder.Decode(encoded); err != nil {
			t.Fatal(err)
		}
		size := decoder.VisitEncodings(encoded, func(offset int, encoding []byte) { actual[offset] = string(encoding) })
		expectedSize := body.VisitEncodings(func(offset int, encoding []byte) { expected[offset] = string(encoding) })
		if size != expectedSize || len(actual) <= len(operations) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the decoder visited %x in %d bytes, expected %x in %d", actual, size, expected, expectedSize)
		}
	}
}

func TestUnknownSectionsAreRefused(t *testing.T) {
	body := newSampleBody()
	body.Format = Format5
	prefix := body.Encode()
	body.LateDebits = LateDebitsByKind{{3: 20}, {4: 30}}
	encoded := append(bytes.Clone(prefix), 1, 1, 3, 20, 3, 1, 4, 30)
	if decoded, err := DecodeBody(encoded); err != nil || !reflect.DeepEqual(decoded, body) || !bytes.Equal(body.Encode(), encoded) {
		t.Errorf("DecodeBody returned %+v, %v", decoded, err)
	}
	if size := body.VisitEncodings(func(int, []byte) {}); size != len(encoded) {
		t.Errorf("VisitEncodings returned %d, expected %d", size, len(encoded))
	}
	for _, suffix := range [][]byte{{0}, {1}, {1, 0}, {2}, {3}, {3, 0}, {4, 1, 3, 20}, {1, 1, 3, 20, 1, 1, 4, 20}, {3, 1, 3, 20, 1, 1, 4, 20}} {
		if _, err := DecodeBody(append(bytes.Clone(prefix), suffix...)); err == nil {
			t.Errorf("DecodeBody accepted the sections %v", suffix)
		}
	}
	header := (&Header{Format: Format5}).AppendEncoding(nil)
	for _, sections := range [][]byte{
		{1}, {1, 9, 0}, {1, 1, 0}, {1, 1, 4, 0, 1, 1, 1}, {1, 1, 4, MaxAssetCount, 1, 1, 1}, {1, 1, 8, 2, 1, 1, 1, 2, 1, 1, 1}, {2, 1, 4, 1, 1, 1, 1, 1, 4, 2, 1, 1, 1},
	} {
		reader := codec.NewReader(append(header[:len(header)-1], sections...))
		new(Header).Decode(reader)
		if reader.Finish() == nil {
			t.Errorf("Decode accepted a header with the sections %v", sections)
		}
	}
}

func TestHeaderHashCoversEveryField(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Header]()) {
		header := Header{Format: NewestFormat}
		value := reflect.ValueOf(&header).Elem().FieldByIndex(field.Index)
		if value.Kind() == reflect.Struct {
			value = value.Field(0)
		}
		if value.Kind() == reflect.Array {
			value = value.Index(0)
		}
		if value.Kind() == reflect.String {
			value.SetString("\x01")
		} else {
			value.Set(reflect.ValueOf(1).Convert(value.Type()))
		}
		if header.Hash() == (&Header{Format: NewestFormat}).Hash() {
			t.Errorf("hash does not depend on %s", field.Name)
		}
	}
	if size := len((&Entry{Header: Header{Format: NewestFormat}}).AppendEncoding(nil)); size != EntryBytes {
		t.Errorf("entry has %d bytes, expected %d", size, EntryBytes)
	}
}

func TestPruningKeepsOutboxRoot(t *testing.T) {
	outbox := newSampleRun().Blocks[0].Outbox
	pruned := ReadOutbox(codec.NewReader(outbox.AppendEncoding(nil, func(shard ShardID) bool { return shard == 3 })))
	if pruned[0].Credits != nil || len(pruned[1].Credits) != 2 || pruned.ComputeRoot() != outbox.ComputeRoot() {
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
			root, salt, path := ProveOperation(&Body{Format: Format3, Salt: Salt{1}, Operations: operations}, position)
			if ComputeRootFromPath(operations[position].HashLeaf(Format3, salt), position, count, path) != root {
				t.Fatalf("path of position %d of %d does not lead to the root", position, count)
			}
			if ComputeRootFromPath(new(Operation).HashLeaf(Format3, salt), position, count, path) == root {
				t.Fatalf("path of position %d of %d accepts another operation", position, count)
			}
		}
	}
}

func TestValidateNamesFieldAndValue(t *testing.T) {
	id := OperationID{1}
	overflow := &Details{Legs: []Leg{{2, MaxAmount}, {3, 1}}}
	for expected, operation := range map[string]Operation{
		"amount 0":                     {ID: id, From: 1, To: 2},
		"amount 9223372036854775808":   {ID: id, From: 1, To: 2, Amount: MaxAmount + 1},
		"to 1 is equal to from":        {ID: id, From: 1, To: 1, Amount: 1},
		"from 0":                       {ID: id, To: 1, Amount: 1},
		"id 00000000":                  {From: 1, To: 2, Amount: 1},
		"credits[1]: amount 1":         {ID: id, From: 1, Kind: KindSplit, Details: overflow},
		"to 2 does not apply":          {ID: id, From: 1, To: 2, Kind: KindFreeze},
		"refunder 4 is the payee of 0": {ID: id, From: 1, Amount: 1, Kind: KindSplit, Details: &Details{Legs: []Leg{{2, 1}}, Extension: Extension{Refunder: 4}}},
		"refunder 2 needs credits":     {ID: id, From: 1, To: 2, Amount: 1, Details: &Details{Extension: Extension{Refunder: 2}}},
		"force does not apply":         {ID: id, From: 1, To: 2, Amount: 1, Kind: KindHold, Details: &Details{Extension: Extension{Force: true}}},
		"65 transfers are linked":      {ID: id, From: 1, To: 2, Amount: 1, Details: &Details{Extension: Extension{Link: Link{0, 65}}}},
		"all unset":                    {ID: id, From: 1, Kind: KindSetLimits},
		"hold ID":                      {ID: id, From: 1, Kind: KindVoid},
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

func TestValidateGroupNamesTheConflict(t *testing.T) {
	first := Operation{ID: OperationID{1}, From: 1, Kind: KindRefund, Details: &Details{Target: Key{2, OperationID{9}}}}
	for expected, second := range map[string]Operation{
		"kind hold is not allowed for a linked transfer from 2": {ID: OperationID{2}, From: 2, Kind: KindHold},
		"appears twice":         {ID: first.ID, From: 1},
		"to which it is linked": {ID: OperationID{2}, From: 1, Kind: KindVoid, Details: &Details{Target: first.Key()}},
		"the same payment":      {ID: OperationID{2}, From: 1, Kind: KindRefund, Details: first.Details},
	} {
		if err := ValidateGroup([]Operation{first, second}, 3); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ValidateGroup returned %v, expected %q", err, expected)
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

func TestResendOfACreationIsTheSameRequestWithItsMark(t *testing.T) {
	original := Operation{Kind: KindCreateAccount, ID: OperationID{1}, Reference: "float", Details: new(Details)}
	marked := original
	marked.Details = &Details{Extension: Extension{UsesUniqueID: true}}
	if !marked.IsSameRequest(&original) || !original.IsSameRequest(&marked) {
		t.Error("UsesUniqueID makes the resend of a creation another request")
	}
}
