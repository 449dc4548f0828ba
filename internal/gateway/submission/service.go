// Package submission serves the calls that submit operations, and returns their receipts.
package submission

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

const (
	// defaultSubmitTimeout applies without a deadline. It covers a failover and several 3 s proofs.
	defaultSubmitTimeout = 30 * time.Second
	maxSubmitTimeout     = 2 * time.Minute
)

// Service implements the methods of pollard.v1.LedgerService that submit operations.
type Service struct {
	ledger     *backend.Ledger
	references *references.Directory
	// draining ends when the node stops taking new batches.
	draining       context.Context
	refusalCounts  *prometheus.CounterVec
	submittedCount prometheus.Counter
}

// NewService returns the service of one node. Open streams end with the cause of draining.
func NewService(draining context.Context, ledger *backend.Ledger, metrics promauto.Factory) *Service {
	return &Service{
		ledger: ledger, references: references.NewDirectory(ledger), draining: draining,
		refusalCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "pollard_api_refused_operations_total", Help: "Operations that were refused before they reached a shard.",
		}, []string{"reason"}),
		submittedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "pollard_api_submitted_operations_total", Help: "Operations that were routed to a shard.",
		}),
	}
}

// CreateTransfers implements pollard.v1.LedgerService.
func (s *Service) CreateTransfers(ctx context.Context, request *pollardv1.CreateTransfersRequest) (*pollardv1.CreateTransfersResponse, error) {
	receipts, err := runBatch(ctx, s, "transfers", request.GetTransfers(), request.GetWait(), s.newTransferParser(ctx, request.GetTransfers()))
	return &pollardv1.CreateTransfersResponse{Receipts: receipts}, err
}

// StartCreateTransfers is CreateTransfers without blocking. It returns false, and has no effect, if the call is invalid or would
// have to wait for more than its receipts. Otherwise it calls done once, on any goroutine. The collector is nil if nothing was submitted.
func (s *Service) StartCreateTransfers(ctx context.Context, request *pollardv1.CreateTransfersRequest, done func(*pollardv1.CreateTransfersResponse, error),
) (collector *Collector, isStarted bool) {
	transfers := request.GetTransfers()
	wait, err := convert.ParseWait(request.GetWait())
	if err != nil || admission.CheckBatchSize("transfers", len(transfers)) != nil || s.mayParserWait(transfers) ||
		!s.ledger.IsWritableNow() || !auth.HasRecentConfig(s.ledger) {
		return nil, false
	}
	b, operations := admitBatch(ctx, s, transfers, s.newTransferParser(ctx, transfers), auth.CheckCaller(ctx), false)
	call := &transferCall{batch: b, respond: done}
	if len(operations) == 0 {
		call.sendReceipts(ctx, nil, admission.WastedWork{})
		return nil, true
	}
	if len(operations) == 1 {
		call.batch.Keys, call.batch.Indexes = append(call.singleKey[:0], b.Keys...), append(call.singleIndex[:0], b.Indexes...)
	}
	call.collector.handler = call
	s.startCollector(ctx, &call.collector, operations, wait)
	return &call.collector, true
}

// transferCall is a call of StartCreateTransfers in progress.
type transferCall struct {
	collector Collector
	batch     convert.Batch
	respond   func(*pollardv1.CreateTransfersResponse, error)
	// singleKey and singleIndex are the memory of the lists of batch for one operation.
	singleKey   [1]block.Key
	singleIndex [1]uint32
}

func (c *transferCall) handleAnswers(answers []receipt.Receipt, waste admission.WastedWork) {
	s, ctx := c.collector.routed.service, c.collector.routed.ctx
	if !s.ledger.MayBeFenced() {
		c.sendReceipts(ctx, answers, waste)
		return
	}
	go func() {
		s.hideFencedAnswers(ctx, answers)
		c.sendReceipts(ctx, answers, waste)
	}()
}

func (c *transferCall) sendReceipts(ctx context.Context, answers []receipt.Receipt, waste admission.WastedWork) {
	c.respond(&pollardv1.CreateTransfersResponse{Receipts: finishBatch(ctx, &c.batch, answers, waste)}, nil)
}

// CancelTransfers implements pollard.v1.LedgerService.
func (s *Service) CancelTransfers(ctx context.Context, request *pollardv1.CancelTransfersRequest) (*pollardv1.CancelTransfersResponse, error) {
	receipts, err := runBatchWith(ctx, s, "keys", request.GetKeys(), request.GetWait(), convert.ParseCancellation,
		func(b convert.Batch, operations []block.Operation, wait receipt.Wait) ([]receipt.Receipt, admission.WastedWork) {
			answers, waste := s.collectAnswers(ctx, operations, wait)
			s.ledger.HideUnconfirmedClosures(ctx, b.Keys, answers)
			return answers, waste
		})
	return &pollardv1.CancelTransfersResponse{Receipts: receipts}, err
}
