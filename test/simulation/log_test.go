package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// coverageHandler counts each log message above the debug level. The product logs every rare path that
// matters to an operator, so the counts show which of them a set of seeds has reached.
type coverageHandler struct {
	slog.Handler
	coverage map[string]int
}

func (s *simulation) newLogger(output io.Writer) *slog.Logger {
	printer := slog.DiscardHandler
	if output != nil {
		printer = slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String("time", fmt.Sprintf("%.4f", s.Now().Seconds()))
			}
			return attribute
		}})
	}
	return slog.New(coverageHandler{printer, s.coverage})
}

func (h coverageHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return level > slog.LevelDebug || h.Handler.Enabled(ctx, level)
}

func (h coverageHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level > slog.LevelDebug {
		h.coverage[record.Message]++
	}
	return h.Handler.Handle(ctx, record)
}

func (h coverageHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return coverageHandler{h.Handler.WithAttrs(attributes), h.coverage}
}

func (s *simulation) logMessage(from, to string, message proto.Message) {
	if !*logMessages {
		return
	}
	text := fmt.Sprintf("%.400v", message)
	if envelope, isEnvelope := message.(*wire.OrdererEnvelope); isEnvelope && len(envelope.GetRaftMessage()) > 0 {
		if decoded := new(raftpb.Message); proto.Unmarshal(envelope.GetRaftMessage(), decoded) == nil {
			text = raft.DescribeMessage(decoded, func([]byte) string { return "" })
		}
	}
	s.logger.Debug(fmt.Sprintf("%s > %s %T %s", from, to, message, strings.Join(strings.Fields(text), " ")))
}
