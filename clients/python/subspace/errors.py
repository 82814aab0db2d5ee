from . import messages as v1


class RequestError(Exception):
    """A failed login or request. It had no effect, unless OUTCOME_UNKNOWN or PARTLY_APPLIED."""

    def __init__(self, error: v1.Error) -> None:
        known_code = v1.ErrorCode.DESCRIPTOR.values_by_number.get(error.code)
        super().__init__(f"{known_code.name if known_code else error.code}: {error.message}")
        self.error = error
        self.code = error.code
