package query

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// MaxRangeAccounts limits one AccountRangeQuery, so that its answer fits in wire.MaxMessageBytes.
	MaxRangeAccounts = 1 << 18
	// MaxAccountBytes is the most that an account with limits takes of an answer. One without takes at most 31.
	MaxAccountBytes = 210
	// maxAnsweredRangeAccounts is MaxRangeAccounts of the nodes of cluster version 4.
	maxAnsweredRangeAccounts = 1 << 19
)

// AccountResult is an account at one height.
type AccountResult struct {
	ID     block.AccountID
	Exists bool
	// Account counts every ordered transfer, so its Balance and Overdrawn include Incoming.
	state.Account
	// Excess is the part of Incoming that a limit will divert.
	Incoming, Excess uint64
}

// An encoded account is a byte of these flags, and then a varint for each that has a value. With
// extendedFlag or longFlag, the account's extension or long record replaces the balance, and heldFlag stands for the excess.
const (
	existsFlag = 1 << iota // followed by the balance
	incomingFlag
	heldFlag
	frozenFlag
	treasuryFlag
	extendedFlag
	longFlag
	codeFlag

	typicalAccountBytes = 5
)

// appendAccount credits incoming to account, and appends the result. format is that of any ordered block of the shard,
// which every process can therefore read.
func appendAccount(buffer []byte, account *state.Account, incoming, excess uint64, format block.Format) []byte {
	account.AddCredit(incoming)
	isShort := account.IsShort() && account.FreezeCauses <= 1 && excess == 0
	if !isShort && (format >= block.Format5 || !account.FitsFormat4() || excess != 0) {
		var scratch [math.MaxUint8]byte
		buffer = codec.AppendString(append(buffer, longFlag|incomingFlag|heldFlag), account.AppendLongRecord(scratch[:0]))
		return binary.AppendUvarint(binary.AppendUvarint(buffer, incoming), excess)
	}
	if !isShort {
		buffer = append(buffer, extendedFlag|incomingFlag)
		for _, word := range account.Encode() {
			buffer = binary.AppendUvarint(buffer, word)
		}
		return binary.AppendUvarint(buffer, incoming)
	}
	var flags byte
	for bit, isSet := range [...]bool{true, incoming != 0, account.Held != 0, account.IsFrozen(), account.Treasury, false, false, account.Code != 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	buffer = binary.AppendUvarint(append(buffer, flags), account.Balance)
	for _, value := range [...]uint64{incoming, account.Held, uint64(account.Code)} {
		if value != 0 {
			buffer = binary.AppendUvarint(buffer, value)
		}
	}
	return buffer
}

// AccountDecoder reads the accounts of an answer, in the order of the query.
type AccountDecoder struct {
	reader  codec.Reader
	encoded []byte
}

// NewAccountDecoder returns a decoder at the answer's first account.
func NewAccountDecoder(answer *wire.ShardAnswer) AccountDecoder {
	return AccountDecoder{reader: *codec.NewReader(answer.GetAccounts()), encoded: answer.GetAccounts()}
}

// HasNext reports whether an account remains.
func (d *AccountDecoder) HasNext() bool { return d.reader.Offset() < len(d.encoded) }

// DecodePlainAccount returns the next account if that exists and has only a balance and a code. Otherwise it consumes nothing.
func (d *AccountDecoder) DecodePlainAccount() (balance uint64, code uint16, isPlain bool) {
	if !d.HasNext() || d.encoded[d.reader.Offset()]&^codeFlag != existsFlag {
		return 0, 0, false
	}
	flags := d.reader.ReadUint8()
	balance = d.reader.ReadUvarint()
	if flags&codeFlag != 0 {
		code = uint16(d.reader.ReadUvarint())
	}
	return balance, code, true
}

// DecodeAccount returns the next account, whose ID the caller supplies.
func (d *AccountDecoder) DecodeAccount(id block.AccountID) AccountResult {
	flags := d.reader.ReadUint8()
	readOptional := func(flag byte) uint64 {
		if flags&flag == 0 {
			return 0
		}
		return d.reader.ReadUvarint()
	}
	result := AccountResult{ID: id, Exists: flags&(existsFlag|extendedFlag|longFlag) != 0}
	if flags&longFlag != 0 {
		account, err := state.DecodeLongRecord(d.reader.ReadBytes("long record bytes", math.MaxUint8))
		if err != nil {
			d.reader.Failf("%w", err)
		}
		result.Account, result.Incoming, result.Excess = account, readOptional(incomingFlag), readOptional(heldFlag)
		return result
	}
	if flags&extendedFlag != 0 {
		var words state.AccountWords
		for position := range words {
			words[position] = d.reader.ReadUvarint()
		}
		result.Account, result.Incoming = words.Decode(), readOptional(incomingFlag)
		return result
	}
	result.FreezeCauses, result.Treasury = block.FreezeCauses(min(flags&frozenFlag, 1)), flags&treasuryFlag != 0
	result.Balance, result.Incoming, result.Held = readOptional(existsFlag), readOptional(incomingFlag), readOptional(heldFlag)
	result.Code = uint16(readOptional(codeFlag))
	return result
}

// Finish returns an error if the answer was malformed or has accounts left.
func (d *AccountDecoder) Finish() error {
	if err := d.reader.Finish(); err != nil {
		return fmt.Errorf("decode accounts: %w", err)
	}
	return nil
}

func (r *reader) encodeAccounts(indexes []uint64) ([]byte, error) {
	existing, err := r.view.Store.ReadAccountSet(r.number, indexes...)
	if err != nil {
		return nil, err
	}
	accounts, err := r.view.Store.GetAccountsAt(indexes, r.number)
	if err != nil {
		return nil, err
	}
	incoming, err := r.sumIncomingOf(indexes)
	if err != nil {
		return nil, err
	}
	excess, err := r.projectExcess(accounts, func(position int) uint64 { return indexes[position] }, incoming)
	if err != nil {
		return nil, err
	}
	buffer, format := make([]byte, 0, 2*typicalAccountBytes*len(indexes)), r.view.Store.Tip().Header.Format
	for position, index := range indexes {
		if existing.HasIndex(index) {
			buffer = appendAccount(buffer, &accounts[position], incoming[index], excess[index], format)
		} else {
			buffer = append(buffer, 0)
		}
	}
	return buffer, nil
}

func (r *reader) encodeAccountRange(query *wire.AccountRangeQuery) ([]byte, error) {
	if query.GetCount() > maxAnsweredRangeAccounts {
		return nil, fmt.Errorf("range of %d accounts is above the limit of %d", query.GetCount(), maxAnsweredRangeAccounts)
	}
	accounts, err := r.view.Store.GetStateAt(r.number, query.GetFirstIndex(), uint64(query.GetCount()))
	if err != nil {
		return nil, err
	}
	incoming, err := r.sumIncoming(nil)
	if err != nil {
		return nil, err
	}
	getIndex := func(position int) uint64 { return query.GetFirstIndex() + uint64(position) }
	excess, err := r.projectExcess(accounts, getIndex, incoming)
	if err != nil {
		return nil, err
	}
	buffer, format := make([]byte, 0, typicalAccountBytes*len(accounts)), r.view.Store.Tip().Header.Format
	for position := range accounts {
		buffer = appendAccount(buffer, &accounts[position], incoming[getIndex(position)], excess[getIndex(position)], format)
	}
	return buffer, nil
}

// sumIncomingOf returns the incoming amounts by account index, at least for indexes.
func (r *reader) sumIncomingOf(indexes []uint64) (map[uint64]uint64, error) {
	if sums, isCovered := r.view.Window.sumIncoming(r.height, indexes); isCovered {
		return sums, nil
	}
	// Most credits are for other accounts. This one-hash Bloom filter skips them without a map lookup.
	var filter accountFilter
	for _, index := range indexes {
		filter.add(r.view.Store.GetAccountID(index))
	}
	return r.sumIncoming(&filter)
}

// sumIncoming returns the incoming amounts by account index, at least for the accounts in filter.
// A nil filter has every account.
func (r *reader) sumIncoming(filter *accountFilter) (map[uint64]uint64, error) {
	var sums map[uint64]uint64
	err := r.visitIncoming(func(segment block.InboxSegment) {
		for index := range segment.Credits {
			if credit := &segment.Credits[index]; filter == nil || filter.mayContain(credit.To) {
				if sums == nil {
					sums = make(map[uint64]uint64)
				}
				sums[credit.To.Index(r.view.ShardCount)] += credit.Amount
			}
		}
	})
	return sums, err
}

// accountFilter is a Bloom filter of 1,024 bits with one multiplicative hash.
type accountFilter [16]uint64

func locateFilterBit(id block.AccountID) (word, mask uint64) {
	position := uint64(id) * 0x9e3779b97f4a7c15 >> 54
	return position / 64, 1 << (position % 64)
}

func (f *accountFilter) add(id block.AccountID) {
	word, mask := locateFilterBit(id)
	f[word] |= mask
}

func (f *accountFilter) mayContain(id block.AccountID) bool {
	word, mask := locateFilterBit(id)
	return f[word]&mask != 0
}
