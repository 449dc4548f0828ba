package nodepool

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
)

func TestOnlyAnErrorThatNoNodeSentSuggestsAProxy(t *testing.T) {
	for failure, expected := range map[error]bool{
		backend.ErrStarting: false,
		connect.NewError(connect.CodeUnavailable, "unexpected EOF").WithCause(io.ErrUnexpectedEOF).WithRemote(): true,
	} {
		p := &Pool{ctx: t.Context(), nodes: []*Node{{}}}
		p.nodes[0].failure = failure
		if _, err := p.GetRoutes(time.Time{}); !errors.Is(err, failure) || strings.Contains(err.Error(), "--via-proxy") != expected {
			t.Errorf("error is %v, expected the presence of the hint to be %t", err, expected)
		}
	}
}
