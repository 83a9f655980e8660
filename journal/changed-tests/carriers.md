# Carriers

| Old | New | Why it is as strict |
|---|---|---|
| Three planted bugs edited `isCarrier` and `hasCarrier`, which are gone | The same three bugs in the new code, and three more | `TestTheLastCopiesLeaveByAnyVoterThatCanSendThem` is unchanged, and catches each as before |
