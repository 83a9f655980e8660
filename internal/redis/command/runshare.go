package command

import "github.com/spotkv/spotkv/internal/redis/resp"

// MarkBody returns what a wire.Mark rehearses, and its wire.Run evaluates. The share must have no watches.
func (s *Share) MarkBody(proto resp.Proto) []byte { return s.body("_now", proto) }

// runAtOnce is "_now". It makes a share's changes, and locks nothing. The reply limit holds only for
// a rehearsal, since a batch whose other shares may have run cannot be made smaller.
func runAtOnce(x *Request, args Args) error {
	limit, err := parseInt(args[1])
	if err != nil || x.sharing != nil || len(args[2]) > 0 {
		return ErrMalformed
	}
	start := len(x.Out)
	x.Out = append(x.Out, shareRan...)
	err = x.answerEach(args[3])
	if err != nil || !x.Rehearsal {
		return err
	}
	size := int64(len(x.Out) - start)
	x.Out = x.Out[:start]
	if limit != 0 && size > limit {
		return ErrReplySize
	}
	return x.Integer(size)
}
