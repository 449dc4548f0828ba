package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A request that reads every diversion with its payment ID makes a batch quadratic. To detect such a read without a timer, the
// test overwrites the last payer's record with the first one's. Only a request that reads it then finds two matches.
func TestKnownBugReturnReadsNoDiversionOfAnotherPayer(t *testing.T) {
	const payerCount, payee = 30, 65
	builder := openCappedBlock(t)
	executeTransfer(builder, 1, payee, 30)
	for index := range uint64(payerCount - 1) {
		executeTransfer(builder, block.NewAccountID(1, 2+index, 64), payee, 30)
	}
	if result := executeReturn(builder, 1, payee).Result; result != block.ResultOK {
		t.Fatalf("the first return has the result %s, expected %s", result, block.ResultOK)
	}
	builder.CopyHoldRecord(payerCount, 1)
	var err error
	if result := executeReturn(builder, 1, payee).Result; result != block.ResultOK {
		err = fmt.Errorf("the return to payer 1 has read the diversion of payer %d: its result is %s", payerCount, result)
	}
	knownbug.ExpectFailure(t, "has read the diversion of payer 30: its result is exceeds_payment", err)
}

// A payment that is not diverted adds nothing to the state.
func TestKnownBugOldDiversionsLeaveMemory(t *testing.T) {
	const paymentCount = 1000
	builder := openCappedBlock(t)
	executeTransfer(builder, 1, 65, 10)
	for index := range paymentCount {
		builder.Execute(&block.Operation{ID: block.OperationID{2, byte(index >> 8), byte(index)}, From: 1, To: 65, Amount: 1})
	}
	builder.Seal()
	builder.OpenBlock(block.Timestamp((365 * 24 * time.Hour).Microseconds()))
	executeTransfer(builder, 129, 2, 1)
	builder.Seal()
	var err error
	if recordCount, byteCount := builder.State().CountLongRecords(); recordCount >= paymentCount {
		err = fmt.Errorf("a year after %d diverted payments, %d records of %d bytes in all are in memory, expected fewer", paymentCount, recordCount, byteCount)
	}
	knownbug.ExpectFailure(t, "a year after 1000 diverted payments", err)
}
