package block

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// An ordered block whose body no copy has is lost. Its header stays on the chain, and a substitute takes the place of its body in
// the stores and in the history location. A substitute consumes the lost block's segments again, and has one recovered operation
// for each of its credits that has survived. No proof covers it. The shard's next proven block has Body.ResumedHeight, and starts
// from the state after the substitutes. See journal/lost-blocks.md.

// substituteMarker starts the encoding of a substitute. It is no Format's version.
const substituteMarker = 0xff

// Loss describes consecutive lost blocks of one shard.
type Loss struct {
	FirstNumber Number
	// FirstHeight is that of the first lost block of any shard in the same recovery.
	FirstHeight Height
	// FirstAssets has the shard's totals before FirstNumber.
	FirstAssets ShardAssets
	// PlanHash identifies the lost blocks of all shards in the same recovery, which determine the credits that survive.
	PlanHash uint64
}

// Substitute is what a substitute has beyond the fields of a body.
type Substitute struct {
	// These are copies from the lost block's header.
	BodyHash, InboxHash Hash
	InboxCursor         uint64
	Closures            Closures

	Loss
	// Root and Assets describe the state after the substitute. The account counts are those of the header.
	Root   Hash
	Assets ShardAssets
	// DebtChanges lists the accounts whose debt the substitute changes.
	DebtChanges []DebtChange
}

// DebtChange has what an account owes before and after a block.
type DebtChange struct {
	Account       AccountID
	Before, After uint64
}

// IsSubstitute reports whether encoded is a substitute.
func IsSubstitute(encoded []byte) bool {
	return len(encoded) > len(Hash{}) && encoded[0] == substituteMarker
}

// CheckSubstitute returns an error unless b, a substitute, has the fields of header that it repeats.
func (b *Body) CheckSubstitute(header *Header) error {
	if s := b.Substitute; b.Shard != header.Shard || b.Number != header.Number || b.Epoch != header.Epoch || b.Timestamp != header.Timestamp || b.Format != header.Format ||
		s.BodyHash != header.BodyHash || s.InboxCursor != header.InboxCursor || s.InboxHash != header.InboxHash || s.Closures != header.Closures {
		return fmt.Errorf("the substitute does not match the header of block %d of shard %d", header.Number, header.Shard)
	}
	return nil
}

// GetMaxClosedCount bounds the number of accounts that s creates or closes, which have no weight. It is 0 if s is nil.
func (s *Substitute) GetMaxClosedCount() int {
	if s == nil {
		return 0
	}
	return MaxWeight + len(s.Closures)
}

// Amend returns header with the root and the totals that hold after the substitute.
func (s *Substitute) Amend(header Header) Header {
	genesis := s.Assets.Get(GenesisAsset)
	header.NewRoot, header.AccountCount, header.TotalMoney, header.TotalDebt = s.Root, genesis.AccountCount, genesis.Money, genesis.Debt
	header.Assets = ""
	for asset := GenesisAsset + 1; int(asset) < len(s.Assets); asset++ {
		header.Assets = header.Assets.Append(asset, s.Assets[asset])
	}
	return header
}

// GetEffectiveHeader returns header, or its amended copy if b is a substitute.
func (b *Body) GetEffectiveHeader(header *Header) *Header {
	if b.Substitute == nil {
		return header
	}
	return new(b.Substitute.Amend(*header))
}

// VisitCreatedIndexes calls visit with the index of each account that s has and previous lacks.
func (s ShardAssets) VisitCreatedIndexes(previous ShardAssets, visit func(index uint64)) {
	for asset := range AssetID(len(s)) {
		for position := previous.Get(asset).AccountCount; position < s[asset].AccountCount; position++ {
			visit(asset.GetFirstIndex() + position)
		}
	}
}

// AppendEncoding appends the totals of every asset.
func (s ShardAssets) AppendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(s)))
	for _, totals := range s {
		buffer = appendUvarints(buffer, totals.AccountCount, totals.Money, totals.Debt)
	}
	return buffer
}

// ReadShardAssets is the inverse of ShardAssets.AppendEncoding.
func ReadShardAssets(reader *codec.Reader) ShardAssets {
	assets := make(ShardAssets, reader.ReadCount("asset count", MaxAssetCount))
	for asset := range AssetID(len(assets)) {
		count := reader.ReadBounded("account count", int(asset.GetMaxAccountCount()))
		assets[asset] = AssetTotals{AccountCount: uint64(count), Money: reader.ReadUvarint(), Debt: reader.ReadUvarint()}
		if max(assets[asset].Money, assets[asset].Debt) > MaxAmount {
			reader.Failf("asset %d has the totals %+v, above the limit of %d", asset, assets[asset], uint64(MaxAmount))
		}
	}
	return assets
}

// appendEncoding appends nothing if s is nil. BodyHash comes first, for HashBody.
func (s *Substitute) appendEncoding(buffer []byte) []byte {
	if s == nil {
		return buffer
	}
	buffer = append(append(append(append(buffer, substituteMarker), s.BodyHash[:]...), s.InboxHash[:]...), s.Root[:]...)
	buffer = appendUvarints(codec.AppendString(buffer, string(s.Closures)), s.InboxCursor, uint64(s.FirstNumber), uint64(s.FirstHeight), s.PlanHash)
	buffer = appendUvarints(s.Assets.AppendEncoding(s.FirstAssets.AppendEncoding(buffer)), uint64(len(s.DebtChanges)))
	for _, change := range s.DebtChanges {
		buffer = appendUvarints(buffer, uint64(change.Account), change.Before, change.After)
	}
	return buffer
}

// readSubstitute returns nil, and reads nothing, unless encoded is a substitute. reader is at the start of encoded.
func readSubstitute(reader *codec.Reader, encoded []byte) *Substitute {
	if !IsSubstitute(encoded) {
		return nil
	}
	s := new(Substitute)
	reader.ReadUint8()
	for _, hash := range []*Hash{&s.BodyHash, &s.InboxHash, &s.Root} {
		reader.ReadFixed(hash[:])
	}
	s.Closures = Closures(reader.ReadBytes("closure bytes", maxClosuresBytes))
	s.InboxCursor, s.FirstNumber, s.FirstHeight = reader.ReadUvarint(), Number(reader.ReadUvarint()), Height(reader.ReadUvarint())
	s.PlanHash, s.FirstAssets, s.Assets = reader.ReadUvarint(), ReadShardAssets(reader), ReadShardAssets(reader)
	for range reader.ReadCount("debt change count", 2*MaxWeight) {
		s.DebtChanges = append(s.DebtChanges, DebtChange{Account: AccountID(reader.ReadUvarint()), Before: reader.ReadUvarint(), After: reader.ReadUvarint()})
	}
	return s
}

// IsRecovered reports whether the operation stands for a surviving credit of a lost block.
func (o *Operation) IsRecovered() bool { return o.Details != nil && o.Details.Resolved.IsRecovered }

// IsPartlyLost reports whether the operation is recovered, and of a kind whose other credits may be lost.
func (o *Operation) IsPartlyLost() bool {
	return o.IsRecovered() && (o.Kind == KindSplit || o.Kind == KindCapture)
}

// IsRecoveredFrom is IsSameRequest for a recovered operation, which has only what its credit has kept of the request.
func (o *Operation) IsRecoveredFrom(request *Operation) bool {
	switch {
	case o.GetStage() != request.GetStage():
		return false
	case o.GetStage() == StageEscrow:
		return o.Details.GroupHash == request.Details.GroupHash
	case o.GetStage() == StagePayout && o.IsPartlyLost(): // NewInferredPayout does not know the member's kind.
		return true
	}
	return o.Kind == request.Kind && (o.IsPartlyLost() || o.To == request.To && (o.Amount == request.Amount || request.GetDetails().UpTo && o.Amount < request.Amount))
}

// NewLostPayerKey returns a second key for the recovered operations with HasLostPayer that have id, or capture a hold with id. The
// caller replaces such a payer with a new account, so a resend has another key.
func NewLostPayerKey(id OperationID) Key { return Key{From: math.MaxUint64, ID: id} }

// IsRepeatedBy reports whether request has the ID and the payment of the operation, which has HasLostPayer, and a newer payer.
func (o *Operation) IsRepeatedBy(request *Operation) bool {
	switch details := request.GetDetails(); {
	case o.ID != request.ID || o.From >= request.From:
		return false
	case o.GetStage() == StageEscrow: // The new payer changes the group's hash, and the credit does not name the member's payees.
		return details.Stage == StageEscrow && o.Details.EscrowAccount == details.EscrowAccount && o.Amount == request.Amount
	case !o.IsRecoveredFrom(request):
		return false
	case o.Kind == KindSplit:
		return slices.Contains(details.Legs, o.Details.Legs[0])
	default:
		return o.Kind != KindCapture || o.Details.Target.ID == details.Target.ID
	}
}

// IsHoldRepeatedBy reports whether the operation, which has HasLostPayer, has captured a hold that request repeats from a newer payer.
func (o *Operation) IsHoldRepeatedBy(request *Operation) bool {
	return o.Kind == KindCapture && request.Kind == KindHold && o.Details.Target.ID == request.ID && o.From < request.From
}

// NewInferredPayout returns the recovered operation that pays leg from the escrow of the member key. From Format6 on, a substitute
// has one for the surviving refunds of a payout whose credit was local, and so is lost. The rest of the payout is unknown, as for a split.
func NewInferredPayout(key Key, escrowAccount AccountID, leg Leg) Operation {
	details := &Details{Legs: []Leg{leg}}
	details.RemoteMember, details.Resolved.IsRecovered = RemoteMember{EscrowAccount: escrowAccount, Stage: StagePayout}, true
	return Operation{Kind: KindSplit, ID: key.ID, From: key.From, Amount: leg.Amount, Details: details}
}

// IsInferredPayout reports whether the operation is a result of NewInferredPayout. Every other recovered one pays another shard.
func (o *Operation) IsInferredPayout(shardCount int) bool {
	return o.IsPartlyLost() && o.GetStage() == StagePayout && len(o.Details.Legs) == 1 &&
		o.Details.Legs[0].To.Shard(shardCount) == o.Details.EscrowAccount.Shard(shardCount)
}

// AppendRecovered appends the recovered operation whose NewCredit is credit. The return of an escrow follows the rejection of its member.
func AppendRecovered(operations []Operation, credit *Credit) []Operation {
	sent, details := credit.GetDetails(), new(Details)
	details.setFields(sent.Fields)
	details.Resolved.IsRecovered, details.Force = true, sent.Fields.IsForced
	recovered := Operation{ID: credit.ID, From: credit.From, To: credit.To, Amount: credit.Amount, Reference: credit.Reference, Kind: credit.Kind, Details: details}
	if sent.TargetID != (OperationID{}) {
		details.Target, details.Resolved.SendsTarget = Key{From: credit.From, ID: sent.TargetID}, true
	}
	switch credit.Kind {
	case KindSplit, KindCapture:
		recovered.To, details.Legs = 0, []Leg{{To: credit.To, Amount: credit.Amount}}
		// The credit does not name another leg's refunder, so the payer, which is no payee, stands for it.
		details.Resolved.PaidAmount = sent.RefundableAmount
		if sent.RefundableAmount != 0 {
			details.Refunder = credit.To
		} else if sent.HasRefunder {
			details.Refunder = credit.From
		}
	case KindRefund:
		details.Target.From = credit.To
	case KindEscrow:
		recovered.Kind, details.Stage, details.EscrowAccount = KindTransfer, StageEscrow, credit.To
	case KindReturnEscrow:
		recovered.ID, details.Target.From = OperationID{}, credit.To
		rejection := NewEscrowCancellation(details.Target, credit.From)
		rejection.Result, rejection.Details.Resolved.IsRecovered = ResultLinkedOperationFailed, true
		operations = append(operations, rejection)
	default:
	}
	return append(operations, recovered)
}
