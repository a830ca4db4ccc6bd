# F143: the advice for an abandoned cursor skips events

Status: fixed

A model fixing the member API found it. It is the same bug as [F139](F139-resume-cursor-skips-events.md), which has the cause, the fix and the test.
