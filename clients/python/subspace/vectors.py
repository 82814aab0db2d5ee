"""Arithmetic on positions and velocities."""

Vector = tuple[float, float, float]


def scale_vector(vector: Vector, factor: float) -> Vector:
    return vector[0] * factor, vector[1] * factor, vector[2] * factor


def cross(first: Vector, second: Vector) -> Vector:
    (x, y, z), (u, v, w) = first, second
    return y * w - z * v, z * u - x * w, x * v - y * u
