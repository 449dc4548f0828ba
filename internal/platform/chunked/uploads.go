package chunked

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// maxUploadsPerRecipient lets a download survive a delayed request of an earlier one.
const maxUploadsPerRecipient = 2

// maxIdleDoublings bounds the time for which an abandoned upload holds its content.
const maxIdleDoublings = 3

// Uploads is the sending end. It holds the Content of each transfer while its recipient requests chunks.
type Uploads[Content any] struct {
	loop        eventloop.Loop
	idleTimeout time.Duration
	release     func(Content)
	// timer doubles idleTimeout when a recipient asks for its upload in expiredIDs, and so was only slow.
	timer      detector.ProgressTimer
	expiredIDs map[string]uint64
	// uploads is in the order of creation.
	uploads []*upload[Content]
}

type upload[Content any] struct {
	recipient     string
	id            uint64
	content       Content
	cancelTimeout func()
}

// NewUploads returns an empty table. release, which may be nil, runs once for each upload: after idleTimeout without
// a request, when newer uploads to its recipient replace it, or in ReleaseAll.
func NewUploads[Content any](loop eventloop.Loop, idleTimeout time.Duration, release func(Content)) *Uploads[Content] {
	return &Uploads[Content]{
		loop: loop, idleTimeout: idleTimeout, release: release,
		timer: detector.ProgressTimer{MaxDoublingCount: maxIdleDoublings}, expiredIDs: map[string]uint64{},
	}
}

// Renew returns the content of an upload, if it exists, and restarts its idle timeout.
func (u *Uploads[Content]) Renew(recipient string, id uint64) (content Content, exists bool) {
	for _, existing := range u.uploads {
		if existing.recipient == recipient && existing.id == id {
			existing.cancelTimeout()
			u.startTimeout(existing)
			return existing.content, true
		}
	}
	if expiredID, exists := u.expiredIDs[recipient]; exists && expiredID == id {
		delete(u.expiredIDs, recipient)
		u.timer.Expire()
	}
	return content, false
}

// Add starts an upload that Renew did not find.
func (u *Uploads[Content]) Add(recipient string, id uint64, content Content) {
	own := slices.DeleteFunc(slices.Clone(u.uploads), func(other *upload[Content]) bool { return other.recipient != recipient })
	if len(own) == maxUploadsPerRecipient {
		u.removeUpload(own[0])
	}
	added := &upload[Content]{recipient: recipient, id: id, content: content}
	u.uploads = append(u.uploads, added)
	u.startTimeout(added)
}

// ReleaseAll ends every upload.
func (u *Uploads[Content]) ReleaseAll() {
	for len(u.uploads) > 0 {
		u.removeUpload(u.uploads[0])
	}
}

func (u *Uploads[Content]) startTimeout(idle *upload[Content]) {
	idle.cancelTimeout = u.loop.AfterFunc(u.timer.GetTimeout(u.idleTimeout), func() {
		u.expiredIDs[idle.recipient] = idle.id
		u.removeUpload(idle)
	})
}

func (u *Uploads[Content]) removeUpload(removed *upload[Content]) {
	removed.cancelTimeout()
	u.uploads = slices.DeleteFunc(u.uploads, func(other *upload[Content]) bool { return other == removed })
	if u.release != nil {
		u.release(removed.content)
	}
}
