package block

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Body is everything that a block executed. It is addressed by HashBody of its encoding.
type Body struct {
	Format    Format
	Shard     ShardID
	Epoch     Epoch
	Number    Number
	Timestamp Timestamp
	Salt      Salt
	// DebtLimit is the most that the shard's accounts may owe together: see ComputeDebtLimit.
	DebtLimit  uint64
	Operations []Operation
	// Segments are in inbox order, so their heights ascend and their positions do not descend.
	Segments []ConsumedSegment
	// LateDebits has the sums from which debit counters start in this block. The daily ones need Format4, and the monthly ones Format5.
	LateDebits LateDebitsByKind
	// Rules, if not nil, replace those of the state before anything else runs. They weigh 1, and need Format5.
	Rules *LimitRules
	// ResumedHeight is Loss.FirstHeight in the first block after a substitute, and otherwise 0. It weighs 1.
	ResumedHeight Height
	// Substitute is nil unless the body stands for a lost one.
	Substitute *Substitute
}

// ComputeDebtLimit returns each shard's limit on debt. Debt adds to the positive balances, and with this
// limit they still sum to at most MaxAmount. So no credit can overflow a balance.
func ComputeDebtLimit(supply uint64, shardCount int) uint64 {
	return (MaxAmount - supply) / uint64(shardCount)
}

// ConsumedSegment is an inbox segment that a block credited after its first Position operations.
type ConsumedSegment struct {
	InboxSegment
	Position int
}

// Weight returns the proof capacity that the block uses.
func (b *Body) Weight() int {
	weight := 0
	if b.Rules != nil {
		weight++
	}
	if b.ResumedHeight != 0 {
		weight++
	}
	for index := range b.Operations {
		weight += b.Operations[index].Weight()
	}
	for index := range b.Segments {
		weight += len(b.Segments[index].Credits)
	}
	return weight
}

// VisitKeys calls visit for each key under which the ID index lists a record of the body: an
// operation's own identity, the hold that an operation ended, the payment of a diversion or a release, each NewLostPayerKey, and
// a credit's source. position counts the operations and then the credits.
func (b *Body) VisitKeys(visit func(key Key, position int)) {
	for position := range b.Operations {
		operation := &b.Operations[position]
		if operation.Kind.HasID() {
			visit(operation.Key(), position)
		}
		switch kind := operation.Kind; {
		case operation.Details == nil || operation.Result != ResultOK:
		case operation.HasEndedHold():
			visit(operation.Details.Target, position)
		case kind == KindOverflow, kind == KindReleaseOverflow:
			visit(operation.GetDivertedPayment().Key, position)
		}
		if operation.Details != nil && operation.Details.Resolved.HasLostPayer {
			visit(NewLostPayerKey(operation.ID), position)
			if operation.Kind == KindCapture {
				visit(NewLostPayerKey(operation.Details.Target.ID), position)
			}
		}
	}
	position := len(b.Operations)
	for _, segment := range b.Segments {
		for index := range segment.Credits {
			visit(segment.Credits[index].Key(), position)
			position++
		}
	}
}

// Encode returns the body's canonical encoding.
func (b *Body) Encode() []byte {
	buffer := b.appendPrefix(make([]byte, 0, 64+b.Weight()*typicalOperationBytes))
	buffer = appendOperations(buffer, b.Operations)
	buffer = appendUvarints(buffer, uint64(len(b.Segments)))
	for _, segment := range b.Segments {
		buffer = appendUvarints(buffer, uint64(segment.Position), uint64(segment.Height))
		buffer = AppendCredits(buffer, segment.Credits)
	}
	return b.appendSections(buffer)
}

// From Format5 on, a body ends with its sections that are not empty, each after its tag. The tags ascend. A body of Format4 may
// end with daily late debits, without a tag.
const (
	dailyLateDebitsTag = 1
	// limitRulesTag is that of the header's section too.
	limitRulesTag        = 2
	monthlyLateDebitsTag = 3
	resumedHeightTag     = 4
)

func (b *Body) appendSections(buffer []byte) []byte {
	if daily := b.LateDebits[DailyDebitLimit]; len(daily) > 0 {
		if b.Format >= Format5 {
			buffer = append(buffer, dailyLateDebitsTag)
		}
		buffer = daily.appendEncoding(buffer)
	}
	if b.Rules != nil {
		buffer = codec.AppendString(append(buffer, limitRulesTag), b.Rules.GetEncoding())
	}
	if monthly := b.LateDebits[MonthlyDebitLimit]; len(monthly) > 0 {
		buffer = monthly.appendEncoding(append(buffer, monthlyLateDebitsTag))
	}
	if b.ResumedHeight != 0 {
		buffer = appendUvarints(append(buffer, resumedHeightTag), uint64(b.ResumedHeight))
	}
	return buffer
}

// readSections is the inverse of appendSections, for a body of size bytes.
func (b *Body) readSections(reader *codec.Reader, size int) {
	if b.Format == Format4 && reader.Offset() < size {
		b.LateDebits[DailyDebitLimit] = readLateDebits(reader)
	}
	for previous := uint8(0); b.Format >= Format5 && reader.Offset() < size; {
		tag := reader.ReadUint8()
		switch {
		case tag <= previous:
			reader.Failf("section tag %d follows tag %d", tag, previous)
		case tag == monthlyLateDebitsTag:
			b.LateDebits[MonthlyDebitLimit] = readLateDebits(reader)
		case tag == dailyLateDebitsTag:
			b.LateDebits[DailyDebitLimit] = readLateDebits(reader)
		case tag == resumedHeightTag:
			b.ResumedHeight = Height(reader.ReadUvarint())
			if b.ResumedHeight == 0 {
				reader.Failf("the resumed height is 0")
			}
		case tag == limitRulesTag:
			b.Rules = ReadLimitRules(reader)
			if b.Rules == nil {
				reader.Failf("the limit rules are empty")
			}
		default:
			reader.Failf("section tag %d is unknown", tag)
		}
		previous = tag
	}
}

// HashBody returns the value of Header.BodyHash for an encoded body. A substitute only states it, so nothing that
// this hash admits is proven unless IsSubstitute is false.
func HashBody(encoded []byte) Hash {
	if IsSubstitute(encoded) {
		return Hash(encoded[1:])
	}
	return sha256.Sum256(encoded)
}

// PeekBody decodes only the fields before Operations.
func PeekBody(encoded []byte) (*Body, error) {
	reader := codec.NewReader(encoded)
	body := readBodyPrefix(reader, encoded)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode block body: %w", err)
	}
	return body, nil
}

// DecodeBody is the inverse of Body.Encode. The result keeps no reference to encoded.
func DecodeBody(encoded []byte) (*Body, error) { return new(BodyDecoder).Decode(encoded) }

// BodyDecoder decodes bodies into memory that it reuses. The zero value is ready for use.
type BodyDecoder struct {
	operations []Operation
	segments   []ConsumedSegment
	credits    []Credit
	details    detailsArena
	// spans locates each operation and then each credit of the last body.
	spans []encodingSpan
}

// Decode is DecodeBody with a result that is valid until the next call.
func (d *BodyDecoder) Decode(encoded []byte) (*Body, error) {
	reader := codec.NewReader(encoded)
	body := readBodyPrefix(reader, encoded)
	d.details.reset()
	d.operations = resizeSlice(d.operations, readOperationCount(reader))
	d.spans = slices.Grow(d.spans[:0], len(d.operations))
	for index := range d.operations {
		start := reader.Offset()
		d.operations[index].decode(reader, &d.details, len(d.operations)-index)
		d.addSpan(start, reader)
	}
	if body.Format < Format5 && slices.ContainsFunc(d.operations, needsFormat5) {
		reader.Failf("an operation has a tagged field, a long reference or a newer kind in a body of format %s", body.Format)
	}
	d.segments = resizeSlice(d.segments, reader.ReadCount("segment count", MaxWeight))
	d.credits = slices.Grow(d.credits[:0], min(MaxWeight, (len(encoded)-reader.Offset())/minCreditBytes))
	body.Operations, body.Segments = d.operations, d.segments
	for index := range body.Segments {
		segment := &body.Segments[index]
		segment.Position = reader.ReadBounded("segment position", len(body.Operations))
		segment.Height = Height(reader.ReadUvarint())
		start := len(d.credits)
		for range readCreditCount(reader) {
			offset := reader.Offset()
			d.credits = append(d.credits, Credit{})
			d.credits[len(d.credits)-1].Decode(reader)
			d.addSpan(offset, reader)
		}
		segment.Credits = slices.Clip(d.credits[start:])
		if len(segment.Credits) == 0 || index > 0 && segment.Position < body.Segments[index-1].Position {
			reader.Failf("segment %d is empty or its position %d is out of order", index, segment.Position)
		}
	}
	body.readSections(reader, len(encoded))
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode block body: %w", err)
	}
	return body, nil
}

func needsFormat5(operation Operation) bool {
	return operation.NeedsFormat5() || operation.Details != nil && operation.Details.HasFields()
}

func (b *Body) appendPrefix(buffer []byte) []byte {
	buffer = b.Substitute.appendEncoding(buffer)
	buffer = appendUvarints(append(buffer, b.Format.getVersion()), uint64(b.Shard), uint64(b.Epoch), uint64(b.Number), uint64(b.Timestamp))
	if b.Format.IsSalted() {
		buffer = append(buffer, b.Salt[:]...)
	}
	if b.Format >= Format3 {
		buffer = appendUvarints(buffer, b.DebtLimit)
	}
	return buffer
}

func readBodyPrefix(reader *codec.Reader, encoded []byte) *Body {
	body := &Body{
		Substitute: readSubstitute(reader, encoded),
		Format:     readFormat(reader),
		Shard:      readShard(reader),
		Epoch:      Epoch(reader.ReadUvarint()),
		Number:     Number(reader.ReadUvarint()),
		Timestamp:  Timestamp(reader.ReadUvarint()),
	}
	if body.Format.IsSalted() {
		reader.ReadFixed(body.Salt[:])
		if body.Salt == (Salt{}) {
			reader.Failf("the salt of a body of format %s is zero", body.Format)
		}
	}
	if body.Format >= Format3 {
		body.DebtLimit = reader.ReadUvarint()
	}
	return body
}

// resizeSlice returns count elements with any values, in the memory of buffer if they fit. The result is not nil.
func resizeSlice[T any](buffer []T, count int) []T {
	if buffer == nil {
		return make([]T, count)
	}
	return slices.Grow(buffer[:0], count)[:count]
}
