"""Marks a test that shows a bug from docs/known-issues.md."""

import pytest


class KnownIssueError(AssertionError):
    """The bug's own verdict. Any other error, such as a failed set-up, fails the test."""


def mark_known_issue(bug_id, is_race=False):
    reason = f"known issue {bug_id}; see journal/bugs/{bug_id}-*.md"
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=not is_race)


def check_promise(is_kept, failure):
    if not is_kept:
        raise KnownIssueError(failure)
