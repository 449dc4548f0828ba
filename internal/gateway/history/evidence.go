package history

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// balanceEvidenceReads is the charge for hashing a shard's whole state, in reads.
	balanceEvidenceReads = 1000
	// incomingPollInterval is a fraction of the block interval and proof time that consuming a credit takes.
	incomingPollInterval = 50 * time.Millisecond
	// maxIncomingWait covers a failover and several 3 s proofs.
	maxIncomingWait = 30 * time.Second
)

// GetTransferEvidence implements LedgerService.
func (s *Service) GetTransferEvidence(ctx context.Context, request *pollardv1.GetTransferEvidenceRequest) (*pollardv1.GetTransferEvidenceResponse, error) {
	id, from, err := convert.ParseRequestKey(request.GetId(), request.GetFrom())
	if err != nil {
		return nil, err
	}
	if request.To != nil {
		if _, err := convert.ParseAccountID("to", request.GetTo()); err != nil {
			return nil, err
		}
		if request.GetAllCredits() {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "to %d and allCredits are both set, expected at most one", request.GetTo())
		}
	}
	anchor, err := s.ledger.ResolveHeight(ctx, request.AnchorHeight)
	if err != nil {
		return nil, err
	}
	query := &wire.ShardQuery{Query: &wire.ShardQuery_OperationPath{
		OperationPath: &wire.OperationQuery{From: request.GetFrom(), Id: id[:], Payee: request.GetTo(), IsPayer: request.GetAllCredits()},
	}}
	answer, err := s.ledger.QueryShard(ctx, from.Shard(s.ledger.ShardCount), anchor, query)
	if escrow := evidence.FindEscrowAccount(answer.GetPath().GetPath()); escrow != 0 {
		answer, err = s.ledger.QueryShard(ctx, escrow.Shard(s.ledger.ShardCount), anchor, query)
	}
	if err != nil {
		return nil, err
	}
	if answer.GetPath() == nil {
		return nil, newMissingPathError(answer.GetEvidenceRefusal(), block.Key{From: from, ID: id}, request.GetTo(), anchor)
	}
	if request.AnchorHeight == nil {
		anchor = block.Height(answer.GetPath().GetHeight())
	}
	result, err := s.buildEvidence(ctx, 0, answer.GetPath(), anchor)
	if err == nil {
		err = s.ledger.ConfirmClosures(ctx, from)
	}
	return &pollardv1.GetTransferEvidenceResponse{Evidence: result, To: request.To}, err
}

func newMissingPathError(refusal wire.EvidenceRefusal, key block.Key, payee uint64, anchor block.Height) error {
	subject := fmt.Sprintf("operation %s from %d", key.ID, key.From)
	switch refusal {
	case wire.EvidenceRefusal_EVIDENCE_REFUSAL_SEVERAL_PAYEES:
		return connect.Errorf(connect.CodeInvalidArgument,
			"%s has several payees: set to (--to) for one payee's evidence, or allCredits (--all-credits) for the payer's", subject)
	case wire.EvidenceRefusal_EVIDENCE_REFUSAL_NOT_A_PAYEE:
		return connect.Errorf(connect.CodeNotFound, "to %d is not a payee of %s", payee, subject)
	case wire.EvidenceRefusal_EVIDENCE_REFUSAL_OLD_FORMAT:
		return connect.Errorf(connect.CodeFailedPrecondition,
			"%s is in a block of an earlier format, whose evidence cannot hide other accounts from payee %d; allCredits (--all-credits) gives the payer's", subject, payee)
	case wire.EvidenceRefusal_EVIDENCE_REFUSAL_LOST_BLOCK:
		return connect.Errorf(connect.CodeFailedPrecondition, "%s is in a block that is lost, and no proof covers its substitute", subject)
	default:
		return connect.Errorf(connect.CodeNotFound, "%s is not ordered at or below height %d", subject, anchor)
	}
}

// GetBalanceEvidence implements LedgerService.
func (s *Service) GetBalanceEvidence(ctx context.Context, request *pollardv1.GetBalanceEvidenceRequest) (*pollardv1.GetBalanceEvidenceResponse, error) {
	account, err := convert.ParseAccountID("account", request.GetAccount())
	if err != nil {
		return nil, err
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	admission.ChargeRead(ctx, balanceEvidenceReads)
	answer, err := s.waitForAccountPath(ctx, account, height)
	if err != nil {
		return nil, err
	}
	if answer.GetPath() == nil {
		return nil, connect.Errorf(connect.CodeNotFound, "account %d does not exist at height %d", account, height)
	}
	result, err := s.buildEvidence(ctx, account, answer.GetPath(), block.Height(answer.GetPath().GetHeight()))
	if err == nil {
		err = s.ledger.ConfirmClosures(ctx, account)
	}
	return &pollardv1.GetBalanceEvidenceResponse{Evidence: result}, err
}

// waitForAccountPath polls until a state root includes the account's credits up to height.
func (s *Service) waitForAccountPath(ctx context.Context, account block.AccountID, height block.Height) (*wire.ShardAnswer, error) {
	request := &wire.ShardQuery{Query: &wire.ShardQuery_AccountPath{AccountPath: &wire.AccountPathQuery{Account: uint64(account)}}}
	for deadline := time.Now().Add(rpc.ComputeTimeout(ctx, maxIncomingWait)); ; time.Sleep(incomingPollInterval) {
		answer, err := s.ledger.QueryShard(ctx, account.Shard(s.ledger.ShardCount), height, request)
		if !answer.GetHasIncoming() {
			return answer, err
		}
		if view := s.ledger.Chain.View(); chain.IsSealed(view.Config) && view.Height == height {
			return nil, connect.Errorf(connect.CodeFailedPrecondition, "the chain was sealed before account %d consumed its credits: ask the restored cluster", account)
		}
		if time.Until(deadline) < incomingPollInterval {
			return nil, connect.Errorf(connect.CodeUnavailable, "the shard of account %d has not yet consumed its credits up to height %d", account, height)
		}
	}
}

// buildEvidence links a shard's Merkle path to the chain hash at anchor. account is 0 for an operation.
func (s *Service) buildEvidence(ctx context.Context, account block.AccountID, path *wire.MerklePath, anchor block.Height) (*pollardv1.Evidence, error) {
	height := block.Height(path.GetHeight())
	if anchor-height > evidence.MaxLinks {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "anchorHeight %d is more than %d above the operation's height, %d",
			anchor, evidence.MaxLinks, height)
	}
	// The replica that answered may be ahead of this node.
	_, err := s.ledger.ReachHeight(ctx, "height", uint64(anchor))
	if err != nil {
		return nil, err
	}
	result := &evidence.Evidence{Account: account, Path: path.GetPath()}
	if height == 0 {
		result.Genesis = chain.EncodeGenesisCommitment(s.ledger.Node.Genesis())
	} else {
		err = s.addChainEvidence(ctx, result, height, anchor)
	}
	return &pollardv1.Evidence{Data: result.Encode(), AnchorHeight: uint64(anchor)}, err
}

func (s *Service) addChainEvidence(ctx context.Context, result *evidence.Evidence, height, anchor block.Height) (err error) {
	if result.PreviousChainHash, err = s.readChainHash(ctx, height-1); err != nil {
		return err
	}
	records, err := s.readRecords(ctx, height, height, true)
	if err != nil {
		return err
	}
	result.Entry, result.Proof = records[0].Entry, records[0].Proof
	// linkBytes covers a link and its encoding.
	const linkBytes, recordsPerRead = 96, 1024
	if err := admission.Reserve(ctx, int64(anchor-height)*linkBytes); err != nil {
		return err
	}
	for first := height + 1; err == nil && first <= anchor; first += recordsPerRead {
		err = s.visitEntries(ctx, first, min(first+recordsPerRead-1, anchor), func(entry *block.Entry) {
			result.Links = append(result.Links, evidence.Link{Timestamp: entry.Timestamp, HeaderHash: entry.Header.Hash()})
		})
	}
	admission.ChargeRead(ctx, 1+len(result.Links))
	return err
}
