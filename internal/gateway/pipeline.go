package gateway

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// serverLoop is the part of *callserver.Loop that a pipeline uses.
type serverLoop interface {
	Now() time.Time
	GetQueueDelay() time.Duration
	IsQueueStanding() bool
	IsPeerCanceling() bool
	Post(task func())
}

// serverCall is the part of *callserver.Call that a pipeline uses.
type serverCall interface {
	IsExcess() bool
	MarkAuthenticated()
	ReadBody(callserver.Receiver)
	DropRequest()
	SetDeadline(time.Time)
	Respond(callserver.Response)
	Shed(*callserver.Refusal)
	ServeHTTP(http.Handler)
}

// pipeline serves the unary calls of LedgerService on one loop of the server. Each is a unaryCall that moves through callbacks:
//
//	headers -> token -> admission -> body -> decoding -> the node's loops -> encoding -> response
//
// It applies the same rules as the interceptor of Connect's handlers, which are in call_rules.go. Those handlers get the streams,
// the other services, and each call that is relayed, malformed, or has a token that the node has not seen. All fields belong
// to the loop. See journal/call-pipeline.md.
type pipeline struct {
	gateway  *Gateway
	loop     serverLoop
	fallback http.Handler

	// openCalls has each call at its openIndex, until its release.
	openCalls []*unaryCall
	errors    framing.ErrorCache
	refusals  map[refusalKey]*callserver.Refusal
	// hasShed is set if any of the refusals may have a count.
	hasShed bool
	// buffer holds the encoding of one response.
	buffer []byte
}

// pipelineSet has the pipelines of all loops.
type pipelineSet struct {
	mutex     sync.Mutex
	pipelines []*pipeline
}

// NewHandler returns the callserver.Options.NewHandler of the public ports. fallback must pass the API's paths to g.ServeHTTP.
func (g *Gateway) NewHandler(fallback http.Handler) func(*callserver.Loop) callserver.Handler {
	return func(loop *callserver.Loop) callserver.Handler { return g.newPipeline(loop, fallback) }
}

func (g *Gateway) newPipeline(loop serverLoop, fallback http.Handler) *pipeline {
	p := &pipeline{gateway: g, loop: loop, fallback: fallback, refusals: map[refusalKey]*callserver.Refusal{}}
	g.pipelines.mutex.Lock()
	defer g.pipelines.mutex.Unlock()
	g.pipelines.pipelines = append(g.pipelines.pipelines, p)
	return p
}

// reviewOpenCalls follows the end of a token and the start of a drain.
func (s *pipelineSet) reviewOpenCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.pipelines {
		p.loop.Post(p.reviewOpenCalls)
	}
}

func (p *pipeline) reviewOpenCalls() {
	isDraining := p.gateway.draining.Err() != nil
	for _, c := range p.openCalls {
		if c.caller != nil && c.caller.GetEndCause() != nil || isDraining && c.state == stateDelayed {
			c.interrupt()
		}
	}
}

// StartCall implements callserver.Handler.
func (p *pipeline) StartCall(call *callserver.Call) {
	methodPolicy := p.gateway.policies[call.Path]
	request, isSupported := framing.ParseRequest(call.Header, call.ProtoMajor)
	isCall := call.Method == http.MethodPost && isSupported
	switch {
	case isCall && methodPolicy != nil && methodPolicy.usesPipeline:
		p.startUnaryCall(call, methodPolicy, &request, call.ContentLength)
	case isCall && methodPolicy == nil && isPlainLedgerPath(call.Path):
		// A newer client may send these at its full rate, and no admission covers the fallback's goroutines.
		call.Respond(p.errors.BuildResponse(request.Protocol, connect.Errorf(connect.CodeUnimplemented, "procedure %q not registered", call.Path)))
	default:
		call.ServeHTTP(p.fallback)
	}
}

// isPlainLedgerPath reports whether path is below LedgerService, and has no query, escape or further segment that only net/http resolves.
func isPlainLedgerPath(path string) bool {
	const maxMethodBytes = 100
	method, hasPrefix := strings.CutPrefix(path, "/"+pollardv1connect.LedgerServiceName+"/")
	return hasPrefix && len(method) <= maxMethodBytes && !strings.ContainsAny(method, "?%/.#")
}

// FinishBatch implements callserver.Handler. The node batches the submissions and reads of all loops by itself.
func (p *pipeline) FinishBatch() { p.countRefusals() }

func (p *pipeline) startUnaryCall(call serverCall, methodPolicy *policy, request *framing.Request, contentLength int64) {
	g := p.gateway
	caller, err := g.authorizeCaller(methodPolicy.method, methodPolicy.access, call, func() (*auth.Caller, error) {
		return g.authenticator.IdentifyCaller(request.Authorization)
	})
	if errors.Is(err, auth.ErrUnseenToken) || err == nil && g.relay.AdmitCall() {
		call.ServeHTTP(p.fallback)
		return
	}
	if err == nil && p.shedCall(call, caller, methodPolicy, request) {
		return
	}
	c := &unaryCall{
		pipeline: p, transport: call, policy: methodPolicy, protocol: request.Protocol, startTime: p.loop.Now(), announcedBytes: max(contentLength, 0),
		openIndex: len(p.openCalls),
	}
	c.mayBeReplay = rpc.IsPossibleReplay(request.Replay)
	p.openCalls = append(p.openCalls, c)
	g.admission.InitCall(&c.admission)
	if request.Timeout > 0 {
		c.deadline = c.startTime.Add(request.Timeout)
	}
	call.ReadBody(c)
	if err == nil {
		c.caller = caller
		err = c.admission.AdmitInline(caller.GetAdmissionToken(), methodPolicy.class, request.HeaderBytes)
	}
	if err != nil {
		c.refuse(err)
		return
	}
	c.isAdmitted = true
	c.ReserveBody(0)
}

func (p *pipeline) removeCall(c *unaryCall) {
	last := len(p.openCalls) - 1
	p.openCalls[c.openIndex], p.openCalls[last].openIndex = p.openCalls[last], c.openIndex
	p.openCalls[last], p.openCalls = nil, p.openCalls[:last]
}
