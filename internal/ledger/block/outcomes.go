package block

// CountOutcomes returns the number of operations that moved money, and of rejected ones. A split is one payment.
func (b *Body) CountOutcomes() (paymentCount, rejectionCount int) {
	for index := range b.Operations {
		switch operation := &b.Operations[index]; {
		case operation.Result != ResultOK:
			rejectionCount++
		case operation.GetStage() == StageEscrow: // Its coordinator counts it.
		case operation.Kind == KindTransfer && operation.GetPaidAmount() == 0:
		case operation.Kind == KindTransfer, operation.Kind == KindSplit, operation.Kind == KindCapture, operation.Kind == KindRefund,
			operation.Kind.ResolvesDiversion():
			paymentCount++
		}
	}
	return paymentCount, rejectionCount
}
