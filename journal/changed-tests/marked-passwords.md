# Tests that rotate passwords mark them

A password file of several bare lines is now refused, since [one may be a title](../bugs/title-is-a-password.md). These wrote such files, and now put `spotkv-password: ` before each line. What they expect of each password is the same.

- In `credentials`: `TestAPasswordOfAnyFormCanRotate`, `TestAShortPasswordThatIsInUseCanRotate` and `TestABadFileLeavesTheLastPasswords`.
- `gateway/login_test.go` and `test/secured/rotation_test.go`.
- In `test/faults`: `password_rotation`, `rotate_generated_password`, `short_password_at_start`, and the control of `password_lines`.

`TestPasswordFilesAsEditorsSaveThem` still wants a file with a comment refused, and looks for the new words of that error.

The same goes for the cluster's secret. In `transport`, the tests of rotation use lines of the form that `spotkv secret` makes, and `TestASecretThatWorksAloneWorksBesideAnother` marks its own.
