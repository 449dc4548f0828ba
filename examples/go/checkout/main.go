// Command checkout uses the SDK: it reserves the estimate, captures the price less a fee and refunds one item.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/pollard-pay/pollard/client"
)

func main() {
	configPath := flag.String("client-config", "client.json", "the cluster's client.json")
	shopper := flag.Uint64("shopper", 1, "the shopper's account")
	merchant := flag.Uint64("merchant", 2, "the merchant's account")
	flag.Parse()
	if err := runCheckout(context.Background(), *configPath, *shopper, *merchant); err != nil {
		log.Fatal(err)
	}
}

func runCheckout(ctx context.Context, configPath string, shopper, merchant uint64) error {
	ledger, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer ledger.Close()

	// Every run gets the same accounts, one on each shard.
	fees, err := ledger.CreateFeeAccounts(ctx, client.NewAccount{Reference: "checkout fees"})
	if err != nil {
		return fmt.Errorf("fee accounts: %w", err)
	}

	// A real backend stores each transfer, with its ID, before it submits it. After a crash it submits
	// the stored transfer again, and gets the first outcome.
	request := client.NewHold(shopper, merchant, 5000, time.Now().Add(15*time.Minute))
	request.Reference = "order 1042"
	hold, err := ledger.Transfer(ctx, request)
	if err != nil {
		return fmt.Errorf("hold: %w", err)
	}
	capture := client.NewSplitCapture(hold.Key(), client.Credit{To: merchant, Amount: 4100}, client.Credit{To: fees.SelectAccount(shopper), Amount: 100})
	capture.Refunder = merchant // The merchant may refund all 4,200, and then bears the fee.
	payment, err := ledger.Transfer(ctx, capture)
	if err != nil {
		return fmt.Errorf("capture: %w", err)
	}
	if _, err := ledger.Transfer(ctx, client.NewRefund(payment.Key(), merchant, 700)); err != nil {
		return fmt.Errorf("refund: %w", err)
	}

	accounts, err := ledger.GetAccounts(ctx, shopper, merchant)
	if err != nil {
		return err
	}
	fmt.Printf("shopper %d, merchant %d, held %d\n", accounts[0].Balance, accounts[1].Balance, accounts[0].Held)
	return nil
}
