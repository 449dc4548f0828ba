package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
)

func TestReceiptThatCannotBePrintedIsInTheError(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	command, receipt := new(cobra.Command), client.Receipt{ID: client.NewID(), Status: client.StatusFinal}
	command.SetOut(writer)
	if err := new(clientFlags).printReceipt(command, receipt); err == nil || !strings.Contains(err.Error(), receipt.String()) {
		t.Errorf("got %v, expected an error with %q", err, receipt)
	}
}
