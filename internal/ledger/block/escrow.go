package block

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"
)

// The shard of a linked group's first payer is its coordinator. A member whose payer is on another shard is remote, and runs twice:
//
//	StageEscrow   on its payer's shard, alone: it moves its amount to the coordinator's escrow account
//	StagePayout   on the coordinator, within the group: it pays its payees from that account
//
// The ID is used once on each of the two shards. So a member has at most one escrow, which ends with the member's only record on the
// coordinator: a KindReturnEscrow follows that record unless it succeeded. A payout needs every escrow of its group, so one return
// rules it out for good, and a return is safe at any time. See journal/linked-groups.md.

// EscrowTimeout is the longest time from the block that opens an escrow to its deadline. It is part of the block format.
const EscrowTimeout = time.Minute

// Stage is the part that an operation has in a linked group across shards. A node sets it, and callers never do.
type Stage uint8

// The values are part of the block format.
const (
	// StageNone is that of every operation whose payer's shard decides it.
	StageNone Stage = iota
	// StageEscrow is described above.
	StageEscrow
	// StagePayout is described above. A KindCancel has it to end an escrow.
	StagePayout
	// StageFailed stands in for a remote member without an escrow, so that the coordinator rejects the others. No block has it.
	StageFailed
)

// GroupHash identifies the requests of a linked group, in their order.
type GroupHash [16]byte

// RemoteMember holds the tagged fields of a remote member's request.
type RemoteMember struct {
	// EscrowAccount is the coordinator's, for the payer's asset.
	EscrowAccount AccountID
	GroupHash     GroupHash
	Stage         Stage
	// LinksNext replaces Link.HasNext in StageEscrow, which has no Link.
	LinksNext bool
}

// EscrowTerms is what a payer's shard determines about an escrow. The credits to and from the escrow account carry it.
type EscrowTerms struct {
	// Deadline is the ledger time from which the escrow can only be returned.
	Deadline Timestamp
	// DailySerial and MonthlySerial name the payer's debit counters that have the amount, or are 0.
	DailySerial, MonthlySerial uint64
}

// NewEscrowAccountID returns the account that has the escrows of asset for the groups that shard coordinates.
func NewEscrowAccountID(shard ShardID, asset AssetID, shardCount int) AccountID {
	return NewAccountID(shard, asset.GetOverflowIndex()+1, shardCount)
}

// IsEscrow reports whether id names an escrow account.
func (id AccountID) IsEscrow(shardCount int) bool {
	return id.IsSystem(shardCount) && id == NewEscrowAccountID(id.Shard(shardCount), id.Asset(shardCount), shardCount)
}

// GetStage returns RemoteMember.Stage.
func (o *Operation) GetStage() Stage {
	if o.Details == nil {
		return StageNone
	}
	return o.Details.Stage
}

// HasFundedEscrow reports whether the executed operation has moved its amount into escrow, and so has no outcome yet.
func (o *Operation) HasFundedEscrow() bool {
	return o.GetStage() == StageEscrow && o.Result == ResultOK
}

// IsEscrowTimeout reports whether the executed operation is the record of an escrow that has passed its deadline, without the member's fields.
func (o *Operation) IsEscrowTimeout() bool {
	return o.Kind == KindCancel && o.GetStage() == StagePayout && o.Result == ResultExpired
}

// NewExpiredMember returns what an operation with IsEscrowTimeout stands for. funding has funded that escrow.
func NewExpiredMember(funding *Operation) *Operation {
	member, details := *funding, *funding.GetDetails()
	details.Stage, details.Resolved = StagePayout, Resolved{}
	member.Result, member.Details = ResultExpired, &details
	return &member
}

// SpendsFunds reports whether the operation lowers what its payer has available.
func (o *Operation) SpendsFunds() bool { return o.Kind.SpendsFunds() && o.GetStage() < StagePayout }

// GetDebitedAccount returns the account from which the operation's payments come.
func (o *Operation) GetDebitedAccount() AccountID {
	if o.GetStage() == StagePayout {
		return o.Details.EscrowAccount
	}
	return o.From
}

// GetDebitedAccount is that of the operation that sent the credit.
func (c *Credit) GetDebitedAccount() AccountID {
	if !c.hasFields() {
		return c.From
	}
	if fields := c.fields.decode(); fields.Stage == StagePayout {
		return fields.EscrowAccount
	}
	return c.From
}

// ConcernsEscrow reports whether a credit of this kind opens or returns an escrow.
func (k Kind) ConcernsEscrow() bool { return k == KindEscrow || k == KindReturnEscrow }

// HasRemoteMember reports whether the payers of a linked group are on more than one shard.
func HasRemoteMember(group []Operation, shardCount int) bool {
	coordinator := group[0].From.Shard(shardCount)
	for index := 1; index < len(group); index++ {
		if group[index].From.Shard(shardCount) != coordinator {
			return true
		}
	}
	return false
}

// HashGroup covers what a caller has set in each member.
func HashGroup(group []Operation) GroupHash {
	buffer := append(make([]byte, 0, 128*len(group)), domainGroup)
	for _, member := range group {
		details := *member.GetDetails()
		details.Resolved, details.RemoteMember = Resolved{}, RemoteMember{}
		member.Details, member.Result, member.Caller = &details, ResultOK, 0
		buffer = member.AppendEncoding(buffer)
	}
	hash := sha256.Sum256(buffer)
	return GroupHash(hash[:])
}

// WithStage returns a copy of a remote member for stage. hash is that of its group.
func (o *Operation) WithStage(stage Stage, coordinator ShardID, hash GroupHash, shardCount int) Operation {
	staged, details := *o, *o.Details
	details.RemoteMember = RemoteMember{EscrowAccount: NewEscrowAccountID(coordinator, o.From.Asset(shardCount), shardCount), GroupHash: hash, Stage: stage}
	if stage == StageEscrow {
		details.LinksNext, details.Link = details.Link.HasNext(), Link{}
	}
	staged.Details = &details
	return staged
}

// NewEscrowCancellation returns the operation that ends the escrow of the member key, which is in escrowAccount, without a payout.
func NewEscrowCancellation(key Key, escrowAccount AccountID) Operation {
	details := new(Details)
	details.RemoteMember = RemoteMember{EscrowAccount: escrowAccount, Stage: StagePayout}
	return Operation{Kind: KindCancel, ID: key.ID, From: key.From, Details: details}
}

// newEscrowCredit is NewCredit for StageEscrow and KindReturnEscrow. Both credits have the member's ID.
func (o *Operation) newEscrowCredit(to AccountID, amount uint64) Credit {
	credit := Credit{ID: o.ID, From: o.From, To: to, Amount: amount, Reference: o.Reference, Kind: KindEscrow}
	added := CreditDetails{Fields: o.Details.selectFields(audiencePayee)}
	added.Fields.GroupHash, added.Fields.EscrowTerms = o.Details.GroupHash, o.Details.Resolved.EscrowTerms
	if o.Kind == KindReturnEscrow {
		credit.Kind, credit.ID, added.TargetID = KindReturnEscrow, o.Details.Target.ID, o.Details.Target.ID
	}
	credit.SetDetails(added)
	return credit
}

// ValidateStage completes Validate with the rules for RemoteMember.
func (o *Operation) ValidateStage(shardCount int) error {
	details := o.GetDetails()
	switch escrow, isLinked := details.EscrowAccount, details.Link != (Link{}); {
	case details.RemoteMember == RemoteMember{}:
		return nil
	case details.Stage == StageNone, o.Kind == KindCancel && details.Stage != StagePayout:
		return fmt.Errorf("stage %d does not apply to an operation of kind %s with an escrow", details.Stage, o.Kind)
	case details.UpTo:
		return errors.New("upTo does not apply to a remote member")
	case !escrow.IsEscrow(shardCount) || escrow.Asset(shardCount) != o.From.Asset(shardCount) || escrow.Shard(shardCount) == o.From.Shard(shardCount):
		return fmt.Errorf("account %d is not another shard's escrow account for the asset of account %d", escrow, o.From)
	case isLinked != (details.Stage != StageEscrow && o.Kind != KindCancel):
		return errors.New("a remote member must be linked on its coordinator, and only there")
	}
	return nil
}

// validateRemoteMembers completes ValidateGroup.
func validateRemoteMembers(group []Operation, shardCount int) error {
	first, hash := &group[0], HashGroup(group)
	for index := range group {
		member := &group[index]
		switch isRemote := member.From.Shard(shardCount) != first.From.Shard(shardCount); {
		case isRemote && member.Kind != KindTransfer && member.Kind != KindSplit:
			return fmt.Errorf("kind %s is not allowed for a linked transfer from %d, which is on another shard than the first payer, %d: "+
				"only a transfer or a split is", member.Kind, member.From, first.From)
		case isRemote && member.GetDetails().UpTo:
			return fmt.Errorf("upTo is not allowed for a linked transfer from %d, which is on another shard than the first payer, %d", member.From, first.From)
		case member.GetStage() != StageNone && member.Details.GroupHash != hash:
			return fmt.Errorf("linked transfer %s from %d has the hash of another group", member.ID, member.From)
		}
	}
	return nil
}
