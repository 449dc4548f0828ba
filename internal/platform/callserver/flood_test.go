package callserver

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/pollard-pay/pollard/internal/platform/connlimit"
)

// measureLiveBytes holds the server's one loop, since what that allocates during a collection would count as live.
func (s *testServer) measureLiveBytes() int64 {
	held := make(chan struct{})
	s.loops[0].Post(func() {
		held <- struct{}{}
		<-held
	})
	<-held
	defer close(held)
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // It empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

// Each flood sends floodBytes and reads nothing, unless the server closes the connection or stops reading.
func TestFloodTakesBoundedMemoryAndKeepsNoCallerOut(t *testing.T) {
	// smallBytes covers the calls of one batch.
	const floodBytes, smallBytes = 16 << 20, 4 << 20
	largeValue := strings.Repeat("x", 4000)
	var repeatedFields []string
	for range 100 {
		repeatedFields = append(repeatedFields, "x-large", largeValue)
	}
	for name, test := range map[string]struct {
		maxBytes int64
		// write sends the next frames. streamID is new each time.
		write func(c *rawConnection, streamID uint32)
	}{
		"pings":          {smallBytes, func(c *rawConnection, _ uint32) { _ = c.framer.WritePing(false, [8]byte{}) }},
		"settings":       {smallBytes, func(c *rawConnection, _ uint32) { _ = c.framer.WriteSettings(zeroWindow) }},
		"window updates": {smallBytes, func(c *rawConnection, _ uint32) { _ = c.framer.WriteWindowUpdate(0, 1) }},
		"priorities":     {smallBytes, func(c *rawConnection, id uint32) { _ = c.framer.WritePriority(id, http2.PriorityParam{}) }},
		"malformed":      {smallBytes, func(c *rawConnection, id uint32) { _ = c.writeHeaders(id, "/", true, "Upper", "a") }},
		"resets": {smallBytes, func(c *rawConnection, id uint32) {
			_ = c.writeHeaders(id, "/echo", false)
			_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel)
		}},
		"continuations": {smallBytes, func(c *rawConnection, id uint32) {
			if id == 1 {
				_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			}
			_ = c.framer.WriteContinuation(1, false, c.encodeHeaders("/", "x-number", fmt.Sprint(id)))
		}},
		"empty data": {smallBytes, func(c *rawConnection, id uint32) {
			if id == 1 {
				_ = c.writeHeaders(1, "/echo", false)
			}
			_ = c.framer.WriteData(1, false, nil)
		}},
		"expanding headers": {smallBytes, func(c *rawConnection, id uint32) { _ = c.writeHeaders(id, "/refuse", true, repeatedFields[:40]...) }},
		"unread refusals":   {maxHeldBytes, func(c *rawConnection, id uint32) { _ = c.writeHeaders(id, "/refuse", true) }},
		"unread handlers":   {maxHeldBytes, func(c *rawConnection, id uint32) { _ = c.writeHeaders(id, "/handler", true) }},
		"large headers": {2 * maxOpenHeaderBytes, func(c *rawConnection, id uint32) {
			_ = c.writeHeaders(id, "/echo", false, "authorization", "a", "x-large", fmt.Sprint(id, largeValue))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newTestOwner()
			owner.handler = comparedHandlers["/large"]
			server := owner.start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
			initialBytes := server.measureLiveBytes()
			c, frames := server.dialHTTP2(t, zeroWindow), new(bytes.Buffer)
			c.framer = http2.NewFramer(frames, nil)
			for streamID, sentBytes, err := uint32(1), 0, error(nil); sentBytes < floodBytes && err == nil; sentBytes += readBytes {
				for frames.Reset(); frames.Len() < readBytes; streamID += 2 {
					test.write(c, streamID)
				}
				_ = c.SetWriteDeadline(time.Now().Add(shortTimeout))
				_, err = c.Write(frames.Bytes())
			}
			response, err := server.newClient(t, variant{isHTTP2: true}).post("/echo", strings.NewReader("served"))
			requireNoError(t, err)
			requireEqual(t, "the other caller's response", response.body, "served")
			if usedBytes := server.measureLiveBytes() - initialBytes; usedBytes > test.maxBytes {
				t.Errorf("the flood holds %d bytes, expected at most %d", usedBytes, test.maxBytes)
			}
			_ = c.Close()
			owner.waitForRelease(t)
			server.requireEmpty(t)
		})
	}
}

func TestUnreadErrorsOfAllConnectionsTakeBoundedMemory(t *testing.T) {
	const connectionCount, callCount = 10, 16_000
	for _, endsStream := range []bool{true, false} {
		owner := newTestOwner()
		server := owner.start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
		initialBytes := server.measureLiveBytes()
		for range connectionCount {
			// Either the response lacks a window, or the request does not end.
			c, frames := server.dialHTTP2(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: map[bool]uint32{false: 100}[endsStream]}), new(bytes.Buffer)
			writer := newFrameWriter(frames)
			_ = writer.framer.WriteWindowUpdate(0, 1<<30)
			for index := range uint32(callCount) {
				_ = writer.writeHeaders(2*index+1, "/refuse", endsStream, "authorization", "a")
			}
			go func() { _, _ = io.Copy(io.Discard, c) }()
			c.writeText(frames.String())
		}
		waitUntil(t, "every call has started", func() bool { return owner.startCount.Load() == connectionCount*callCount })
		if usedBytes := server.measureLiveBytes() - initialBytes; usedBytes > maxHeldBytes {
			t.Errorf("with endsStream %t, the calls hold %d bytes, expected at most %d", endsStream, usedBytes, maxHeldBytes)
		}
	}
}

// requireEmpty waits until the loops count no call.
func (s *testServer) requireEmpty(t testing.TB) {
	t.Helper()
	for _, loop := range s.loops {
		waitUntil(t, "the loop counts no call", func() bool {
			isEmpty := make(chan bool)
			loop.Post(func() {
				isEmpty <- loop.pacer.openCallCount == 0 && loop.heldBytes == [heldKindCount]int{} && len(loop.deadlines.near)+len(loop.deadlines.buckets)+len(loop.shedding)+loop.shedStreamCount == 0
			})
			return <-isEmpty
		})
	}
}

func TestUnreadPipelineTakesBoundedMemory(t *testing.T) {
	for _, request := range []string{"GET /refuse HTTP/1.1\r\n\r\n", "GET /hold HTTP/1.1\r\n\r\n", "POST /handler HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n"} {
		server := newTestOwner().start(t, Options{LoopCount: 1})
		initialBytes := server.measureLiveBytes()
		c, requests := server.dial(t), bytes.Repeat([]byte(request), 1000)
		for sentBytes, err := 0, error(nil); sentBytes < 64<<20 && err == nil; sentBytes += len(requests) {
			_ = c.SetWriteDeadline(time.Now().Add(shortTimeout))
			_, err = c.Write(requests)
		}
		if usedBytes := server.measureLiveBytes() - initialBytes; usedBytes > 2<<20 {
			t.Errorf("the requests %q hold %d bytes, expected at most 2 MiB", request, usedBytes)
		}
	}
}

func TestConnectionsAboveTheLimitAreAnsweredAndClosed(t *testing.T) {
	const limit, request = 4, "GET /excess HTTP/1.1\r\nAuthorization: a\r\n\r\n"
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{Connections: connlimit.Options{
		GetLimit: func() int { return limit + 2 }, GetAuthenticatedLimit: func() int { return limit },
	}}))
	var admitted []*rawConnection
	requireExcess := func(c *rawConnection, expected string) {
		c.writeText(request)
		requireEqual(t, "IsExcess", c.readHTTP1Response().body, expected)
	}
	for index := range limit {
		admitted = append(admitted, server.dial(t))
		requireExcess(admitted[index], "false")
	}

	multiplexed := server.dialHTTP2(t)
	requireNoError(t, multiplexed.writeHeaders(1, "/excess", true, "authorization", "a"))
	requireEqual(t, "IsExcess", string(readFrame[*http2.DataFrame](multiplexed).Data()), "true")
	readFrame[*http2.GoAwayFrame](multiplexed)
	excess := server.dial(t)
	requireExcess(excess, "true")
	excess.waitForClose()
	for _, c := range admitted {
		requireExcess(c, "false")
	}

	_ = admitted[0].Close()
	waitUntil(t, "a new connection takes the free slot", func() bool {
		response, err := server.newClient(t, variant{}).post("/excess", nil)
		return err == nil && response.body == "false"
	})
}
