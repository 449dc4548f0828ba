package launcher

import (
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestReadinessDoesNotWaitForARevokedProver(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		status := &pollardv1.GetStatusResponse{Provers: []*pollardv1.ProverStatus{{Revoked: true}, {Revoked: isRevoked}}}
		if err := checkStatus(status); (err == nil) != isRevoked {
			t.Errorf("the status {%v} gives the error %v, expected one only while a prover is not revoked", status, err)
		}
	}
}
