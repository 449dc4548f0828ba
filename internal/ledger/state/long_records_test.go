package state_test

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func encodeState(t testing.TB, shardState *state.State) []byte {
	var encoded bytes.Buffer
	size, err := shardState.WriteTo(&encoded)
	if err != nil || size != int64(encoded.Len()) {
		t.Fatalf("WriteTo returned %d, %v after %d bytes", size, err, encoded.Len())
	}
	return encoded.Bytes()
}

func executeForcedTransfer(builder *state.Builder, from, to block.AccountID, amount uint64) *block.Operation {
	return builder.Execute(&block.Operation{ID: block.OperationID{5}, From: from, To: to, Amount: amount, Details: &block.Details{Extension: block.Extension{Force: true}}})
}

// buildUpgradedShard has the extension of account 1 and the fixed record of openHold from Format4, and the long records of
// account 129 and of a second hold from Format5.
func buildUpgradedShard(t *testing.T) *state.Builder {
	builder := newRichBuilder(40)
	runBlock(t, builder, block.Format4, func() {
		executeLimitChange(builder, block.LimitChange{SetsDailyDebit: true, DailyDebit: 1000})
		executeTransfer(builder, 1, 2, 900)
		builder.Execute(&block.Operation{ID: openHold.ID, Kind: block.KindHold, From: 65, To: 2, Amount: 40})
	})
	runBlock(t, builder, block.Format5, func() {
		builder.Execute(&block.Operation{ID: block.OperationID{8}, Kind: block.KindHold, From: 65, To: 3, Amount: 2, Reference: "order 18"})
		builder.Execute(&block.Operation{ID: block.OperationID{6}, Kind: block.KindFreeze, From: 129})
		executeForcedTransfer(builder, 129, 2, richBalance+5)
	})
	return builder
}

func TestActivationChangesNoRecordUntilItIsWritten(t *testing.T) {
	builder := newRichBuilder(40)
	runBlock(t, builder, block.Format4, func() {
		executeLimitChange(builder, block.LimitChange{SetsDailyDebit: true, DailyDebit: 1000})
		executeTransfer(builder, 1, 2, 900)
		builder.Execute(&block.Operation{ID: openHold.ID, Kind: block.KindHold, From: 65, To: 2, Amount: 40})
	})
	root, encoded := builder.Root(), encodeState(t, builder.State())
	runBlock(t, builder, block.Format5, func() {})
	if builder.Root() != root || !bytes.Equal(encodeState(t, builder.State()), encoded) || encoded[0] != 1 {
		t.Fatal("an empty block of format 5 changes the root or the encoding, or format 4 has a new encoding")
	}
	runBlock(t, builder, block.Format5, func() {
		results := []block.Result{executeTransfer(builder, 1, 2, 60).Result, executeTransfer(builder, 1, 2, 41).Result, executeCapture(builder, openHold.ID).Result}
		if !slices.Equal(results, []block.Result{block.ResultOK, block.ResultExceedsDebitLimit, block.ResultOK}) {
			t.Errorf("the limit and the hold of format 4 give the results %v", results)
		}
	})
	if count, _ := builder.State().CountLongRecords(); count != 1 {
		t.Errorf("the state has %d long records, expected that of the limited account", count)
	}
}

// TestFormat5HasAStableRootAndEncoding fails if a change would make stored blocks or snapshots unreadable.
func TestFormat5HasAStableRootAndEncoding(t *testing.T) {
	builder := buildUpgradedShard(t)
	hash := sha256.Sum256(encodeState(t, builder.State()))
	const expectedRoot = "b5e6f08d0e451809c39903d2378753561b83c65d53587b7a02652a8134d852b5"
	const expectedHash = "5cbafadd2eb11596c8182297aef42b234bc856f6fc2cf192caf93ea8f582c106"
	if builder.Root().String() != expectedRoot || hex.EncodeToString(hash[:]) != expectedHash {
		t.Errorf("root is %s and the encoding has the hash %x", builder.Root(), hash)
	}
}

func TestAccountPathShowsEachFormOfRecord(t *testing.T) {
	builder := buildUpgradedShard(t)
	for index := range uint64(3) {
		id := builder.State().GetAccountID(index)
		path, err := builder.State().ProveAccount(id)
		requireNoError(t, err)
		if account, err := state.VerifyAccount(builder.Root(), id, path); err != nil || account != builder.GetAccount(index) {
			t.Errorf("the path of account %d shows %+v, %v", id, account, err)
		}
		for offset := range path {
			path[offset] ^= 1
			if _, err := state.VerifyAccount(builder.Root(), id, path); err == nil {
				t.Errorf("a change of byte %d of the path of account %d is accepted", offset, id)
			}
			path[offset] ^= 1
		}
	}
}

// A tree hashes records of up to 63 bytes in batches, and a path's verifier one by one.
func TestAccountPathShowsLongRecordsOfEverySize(t *testing.T) {
	shardState, account := state.NewState(proofSaltKey, proofShard, proofShardCount, proofAccountCount, getDistinctAccount), state.Account{Closed: true}
	for _, word := range []*uint64{&account.Balance, &account.Held, &account.OverdraftLimit, &account.Counters[0].Sum, &account.Counters[1].Sum, &account.Counters[2].Sum, &account.Counters[3].Sum, &account.Serials[0]} {
		for *word = 1; *word < 1<<56; *word <<= 7 {
			shardState.SetAccount(block.Format5, 1, account)
			path, err := shardState.ProveAccount(shardState.GetAccountID(1))
			requireNoError(t, err)
			_, err = state.VerifyAccount(shardState.ComputeRoot(), shardState.GetAccountID(1), path)
			requireNoError(t, err)
		}
	}
}

// The hash of a long record has no salt of its own, so no other account's path may have it.
func TestLeafOfALongRecordIsSalted(t *testing.T) {
	shardState := state.NewState(proofSaltKey, proofShard, proofShardCount, proofAccountCount, getDistinctAccount)
	shardState.SetAccount(block.Format5, 1, state.Account{Balance: 5, FreezeCauses: 1, Limits: block.Limits{block.NewLimit(9)}, Counters: [4]state.Counter{{Sum: 2}}})
	long := []byte{0x91, 0xa0, 0x80, 1, 5, 2, 10, 1} // The bitmap has the words 0, 4, 12 and 21.
	longHash, salt := sha256.Sum256(slices.Concat([]byte{0x32}, long, make([]byte, 63-len(long)))), encodeWordPair(proofShard, 1)
	saltCipher, err := aes.NewCipher(proofSaltKey[:])
	requireNoError(t, err)
	saltCipher.Encrypt(salt, salt)
	leafHash := sha256.Sum256(slices.Concat(encodeWordPair(0, math.MaxUint64-1), salt, longHash[:]))
	path, err := shardState.ProveAccount(shardState.GetAccountID(0))
	requireNoError(t, err)
	if !bytes.Contains(path, leafHash[:]) || bytes.Contains(path, longHash[:]) || bytes.Contains(path, long) {
		t.Error("the adjacent account's path lacks the hash of the leaf, or shows the long record or its hash")
	}
}

func TestEveryByteOfAWitnessWithLongRecordsIsChecked(t *testing.T) {
	builder := newRichBuilder(40)
	runBlock(t, builder, block.Format5, func() {
		builder.Execute(&block.Operation{ID: openHold.ID, Kind: block.KindHold, From: 65, To: 2, Amount: 40})
		executeForcedTransfer(builder, 1, 2, richBalance+5)
	})
	builder.OpenBlock(1)
	executeTransfer(builder, 65, 1, 3)
	executeCapture(builder, openHold.ID)
	sealed := builder.Seal()
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
	for offset := range sealed.Witness {
		sealed.Witness[offset] ^= 1
		if state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness) == nil {
			t.Errorf("a change of byte %d of %d is accepted", offset, len(sealed.Witness))
		}
		sealed.Witness[offset] ^= 1
	}
}

func TestReadStateDetectsDamageToLongRecords(t *testing.T) {
	encoded := encodeState(t, buildUpgradedShard(t).State())
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 4
		for _, input := range [][]byte{damaged, encoded[:offset]} {
			if _, err := state.ReadState(bytes.NewReader(input)); err == nil {
				t.Fatalf("damage or truncation at byte %d is not detected", offset)
			}
		}
	}
}

func TestRepaidAccountReturnsToItsShortRecord(t *testing.T) {
	builder := newRichBuilder(40)
	for range 20 {
		runBlock(t, builder, block.Format5, func() { executeForcedTransfer(builder, 1, 65, richBalance+5) })
		runBlock(t, builder, block.Format5, func() { executeTransfer(builder, 65, 1, richBalance+5) })
	}
	plain := newRichBuilder(40)
	runBlock(t, plain, block.Format4, func() {})
	if count, byteCount := builder.State().CountLongRecords(); count != 0 || byteCount != 16 || builder.Root() != plain.Root() {
		t.Errorf("%d long records remain in %d bytes, or the root differs from that of a state that never had a debt", count, byteCount)
	}
}

// drawAccount returns amounts of every size, so that long records move between size classes.
func drawAccount(random *rand.Rand) state.Account {
	drawAmount := func() uint64 { return random.Uint64N(1<<44) >> random.IntN(70) }
	if random.IntN(3) == 0 {
		return state.Account{Balance: drawAmount()}
	}
	account := state.Account{
		Balance: drawAmount(), Held: drawAmount(), Code: uint16(drawAmount()), FreezeCauses: block.FreezeCauses(drawAmount()), Treasury: random.IntN(2) == 0,
	}
	if random.IntN(2) == 0 {
		return account
	}
	account.OverdraftLimit, account.Closed = drawAmount(), random.IntN(2) == 0
	for kind := range account.Limits {
		account.Limits[kind] = block.Limit(drawAmount())
	}
	for kind := range account.Counters {
		offset := block.MinUTCOffset + block.UTCOffset(random.IntN(int(block.MaxUTCOffset-block.MinUTCOffset)+1))
		account.Counters[kind] = state.Counter{Sum: drawAmount(), Period: block.Period{LastDay: uint32(drawAmount()), Offset: offset}}
	}
	if random.IntN(2) == 0 {
		account.Balance, account.Overdrawn = 0, account.Balance
	}
	return account
}

// A slot's position in memory depends on the history, and must reach no root and no encoding.
func TestRootAndEncodingDependOnlyOnTheAccounts(t *testing.T) {
	const accountCount = 70_000 // More than one chunk of the encoder.
	random, builder := rand.New(rand.NewPCG(5, 5)), newRichBuilder(accountCount)
	expected := newRichBuilder(accountCount).State().Clone()
	builder.Configure(state.Settings{Format: block.Format5})
	accounts := make(map[uint64]state.Account)
	var closed []*state.ClosedBlock
	for range 40 {
		builder.OpenBlock(0)
		for range 4000 {
			index := random.Uint64N(accountCount) >> random.IntN(12)
			accounts[index] = drawAccount(random)
			builder.SetAccount(index, accounts[index])
		}
		// Blocks are sealed after later ones have reused their slots.
		closed = append(closed, builder.CloseBlock())
	}
	for _, unsealed := range closed {
		unsealed.Seal()
	}
	for index, account := range accounts {
		expected.SetAccount(block.Format5, index, account)
	}
	encoded := encodeState(t, builder.State())
	restored, err := state.ReadState(bytes.NewReader(encoded))
	requireNoError(t, err)
	for name, other := range map[string]*state.State{"directly built": expected, "restored": restored, "cloned": builder.State().Clone()} {
		if other.ComputeRoot() != builder.Root() || !bytes.Equal(encodeState(t, other), encoded) {
			t.Errorf("the %s state has another root or encoding", name)
		}
		for index, account := range accounts {
			if actual := other.GetAccount(index); actual != account {
				t.Fatalf("account %d of the %s state is %+v, expected %+v", index, name, actual, account)
			}
		}
	}
	if state.NewBuilder(restored, block.Hash{}, 1, 0, block.Hash{}).Root() != builder.Root() {
		t.Error("a new builder has another root")
	}
}

func TestLargestShortRecordsAreNoMarkers(t *testing.T) {
	for _, held := range []uint64{block.MaxAmount - 1, block.MaxAmount} {
		shardState := state.NewState(state.SaltKey{}, 0, 1, 1, func(uint64) state.Account { return state.Account{} })
		account := state.Account{Balance: block.MaxAmount, Held: held, Treasury: true}
		shardState.SetAccount(block.Format5, 0, account)
		if count, _ := shardState.CountLongRecords(); count != 0 || shardState.GetAccount(0) != account {
			t.Errorf("the account is %+v with %d long records, expected %+v", shardState.GetAccount(0), count, account)
		}
	}
}

func TestDecodeLongRecordRefusesMalformedWords(t *testing.T) {
	for _, long := range [][]byte{{}, {1}, {0x80}, {1, 0x80}, {0, 1}, {3, 1}, {1, 1, 1}, {0x80, 0x80, 0x80, 0x80, 1, 1}} {
		if account, err := state.DecodeLongRecord(long); err == nil {
			t.Errorf("%v decodes as %+v", long, account)
		}
	}
}

func TestOpenHoldsOfBothFormatsAreListed(t *testing.T) {
	shardState := buildUpgradedShard(t).State()
	holds, _ := shardState.AppendOpenHolds(nil, 65, 1, 10)
	expected := []state.OpenHold{{Slot: 1, ID: openHold.ID, To: 2, Amount: 40}, {Slot: 2, ID: block.OperationID{8}, To: 3, Amount: 2, MayHaveText: true}}
	if others, _ := shardState.AppendOpenHolds(nil, 1, 1, 10); !slices.Equal(holds, expected) || len(others) != 0 {
		t.Errorf("the holds are %+v and %+v, expected %+v and none", holds, others, expected)
	}
}
