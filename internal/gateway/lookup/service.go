// Package lookup serves the point reads that accompany payments: balances and the outcomes of operations.
package lookup

import (
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
)

// maxLoopElements is the size of the largest response that is built on the loop that serves all of the node's point reads.
const maxLoopElements = 256

// Service implements the point reads of pollard.v1.LedgerService.
type Service struct {
	ledger      *backend.Ledger
	references  *references.Directory
	callerNames atomic.Pointer[callerNames]
}

// NewService returns the service of one node.
func NewService(ledger *backend.Ledger) *Service {
	return &Service{ledger: ledger, references: references.NewDirectory(ledger)}
}
