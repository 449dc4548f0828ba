package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestSealWaitsWhileItsUploadMakesProgress(t *testing.T) {
	for name, test := range map[string]struct {
		// The upload gains one height a minute, up to reachedHeight.
		reachedHeight  uint64
		isSealUploaded bool
		sealLocation   string
		expected       string
	}{
		"slow upload":           {9, true, "/history", "restore --from /history --data-dir DIRECTORY."},
		"stuck upload":          {5, false, "/history", "stuck at height 5; the location is full"},
		"blocks without a seal": {9, false, "/history", "stuck at height 9"},
		"location since moved":  {9, true, "/earlier", "--replaces-generation 3."},
		"location since set":    {9, false, "", "--replaces-generation 3."},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, seal := time.Now(), &pollardv1.SealChainResponse{Height: 9, Location: test.sealLocation}
			status, err := waitForSealUpload(t.Context(), func(context.Context) (*pollardv1.GetStatusResponse, error) {
				height := min(uint64(time.Since(startTime)/time.Minute), test.reachedHeight)
				return &pollardv1.GetStatusResponse{
					Sealed: true, Generation: 3, Problems: []string{"the location is full"},
					History: &pollardv1.HistoryStatus{Location: "/history", UploadedHeight: height, SealUploaded: test.isSealUploaded && height == seal.GetHeight()},
				}, nil
			}, seal, 2*time.Minute)
			actual := fmt.Sprint(err)
			if err == nil {
				actual = describeSeal(seal, status, "") + "."
			}
			if !strings.Contains(actual, test.expected) {
				t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
			}
		})
	}
}
