package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// holdLabels is what a hold's record keeps of its block.Labels.
type holdLabels struct {
	code uint16
	// externalIDDigest is 0 without an external ID.
	externalIDDigest uint64
}

func digestExternalID(externalID string) uint64 {
	if externalID == "" {
		return 0
	}
	return digestReference(externalID)
}

func newHoldLabels(labels block.Labels) holdLabels {
	return holdLabels{code: labels.Code, externalIDDigest: digestExternalID(labels.ExternalID)}
}

// resolveLabels records what a capture inherits from the hold. It checks the leader's claim of the external ID.
func (h hold) resolveLabels(operation *block.Operation, resolved *block.Resolved) error {
	details := operation.Details
	if operation.Kind != block.KindCapture {
		return nil
	}
	if details.Code == 0 {
		resolved.InheritedCode = h.labels.code
	}
	if details.ExternalID != "" {
		return nil
	}
	resolved.InheritedExternalID = details.Resolved.InheritedExternalID
	if digestExternalID(resolved.InheritedExternalID) != h.labels.externalIDDigest {
		return fmt.Errorf("hold %s does not have the external ID %q", h.key.ID, resolved.InheritedExternalID)
	}
	return nil
}

// NeedsHold reports whether the request is a capture that inherits text from its hold, which the caller must then pass to
// block.Operation.InheritFromHold.
func (b *Builder) NeedsHold(request *block.Operation) bool {
	if !request.MayInheritFromHold() {
		return false
	}
	open := b.findHold(request.Details.Target)
	return open.amount != 0 && (request.Reference == "" && open.referenceDigest != emptyReferenceDigest ||
		request.Details.ExternalID == "" && open.labels.externalIDDigest != 0)
}
