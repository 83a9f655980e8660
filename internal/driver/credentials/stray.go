package credentials

import (
	"errors"
	"regexp"
)

var (
	// placeholder matches what a failed script leaves where a secret should be: an answer
	// in JSON, a template's variable such as ${NAME} or <no value>, or a comment.
	placeholder = regexp.MustCompile(`^(\$?\{.*\}|<.*>|# .*)$`)
	// markup matches the lines of JSON, YAML, INI, CSV, PEM, a shell script or prose. In turn:
	// words, a comment or rule, brackets or quotes, an unfinished line, and a name with or without a value.
	markup = regexp.MustCompile(`\s|^(#|//|--)|^["'\[].*["'\]]$|[:,]$|^[A-Za-z_.-]{3,}[=:,;][^=]|^[A-Z_]+=$`)
)

// CheckLine refuses a line that is more likely a document's than a secret. Every line of
// a file opens the port, so where there are several, one that a stranger could guess must not
// pass among them. The line has no white space at its ends, and the error does not quote it.
func CheckLine(line string, alone bool) error {
	switch {
	case placeholder.MatchString(line):
		return errors.New("it looks like JSON, a template or a comment: give the bare secret")
	case !alone && markup.MatchString(line):
		return errors.New("it looks like a comment or part of a document, such as JSON, YAML or PEM: give one bare secret a line, without spaces")
	}
	return nil
}
