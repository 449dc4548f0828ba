package ledgertest

import (
	"fmt"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func (g *requestGenerator) addLabels(request *block.Operation) {
	request.Details.Code = uint16(g.draw(3) * 300)
	if g.draw(2) == 1 {
		request.Details.ExternalID = fmt.Sprint("invoice ", g.count%5)
	}
	if g.draw(20) == 1 {
		request.Reference = strings.Repeat("r", block.MaxReferenceBytes)
	}
}

// findExternalID returns that of a payment which its payee may refund, or "".
func (m *model) findExternalID(payment block.Payment) string {
	for _, candidate := range m.payments {
		if candidate.Key() == payment.Key && m.paid[payment] > 0 {
			return candidate.GetLabels().ExternalID
		}
	}
	return ""
}

// buildCreditFields returns the tagged fields of the credits of a successful operation.
func (m *model) buildCreditFields(operation, hold *block.Operation) (fields block.Fields) {
	details := operation.GetDetails()
	fields.Code, fields.ExternalID = details.Code, details.ExternalID
	if fields.Code == 0 {
		fields.InheritedCode = hold.GetDetails().Code
	}
	switch {
	case fields.ExternalID != "":
	case operation.Kind == block.KindRefund:
		fields.InheritedExternalID = m.findExternalID(operation.GetRefundedPayment())
	default:
		fields.InheritedExternalID = hold.GetDetails().ExternalID
	}
	return fields
}
