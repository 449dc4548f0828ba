package block

import (
	"crypto/sha256"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func TestReusedDecoderLeavesNoDetailsOfEarlierBodies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder BodyDecoder
	for range 50 {
		body := &Body{Operations: make([]Operation, random.IntN(3*maxArenaChunk)), Segments: []ConsumedSegment{}}
		for index := range body.Operations {
			body.Operations[index].Details = []*Details{
				nil, {ExpiresAt: 1}, {Extension: Extension{Force: true}},
				{Legs: append(make([]Leg, random.IntN(MaxLegs)), Leg{To: AccountID(index)})},
			}[random.IntN(4)]
		}
		decoded, err := decoder.Decode(body.Encode())
		if err != nil || !reflect.DeepEqual(decoded.Operations, body.Operations) {
			t.Fatalf("decoded %+v with the error %v, expected %+v", decoded, err, body)
		}
	}
}

func TestHashCreditsCoversASegmentOfAnyLength(t *testing.T) {
	var credits []Credit
	for count := range 200 {
		if expected := Hash(sha256.Sum256(AppendCredits([]byte{domainSegment}, credits))); HashCredits(credits) != expected {
			t.Fatalf("%d credits have the hash %s, expected %s", count, HashCredits(credits), expected)
		}
		credits = append(credits, Credit{To: AccountID(count), Reference: strings.Repeat("r", count%MaxReferenceBytes)})
	}
}
