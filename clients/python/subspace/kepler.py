"""Two-body motion on any conic, in metres and seconds.

The universal anomaly s satisfies ds/dt = 1/r. With eta = position . velocity,
beta = 2 mu / r - v^2 and G_k = s^k c_k(beta s^2), where c_k is a Stumpff function:
    t = r0 G1 + eta G2 + mu G3
    r = r0 G0 + eta G1 + mu G2
"""

import math

Vector = tuple[float, float, float]

# A radial orbit passes through the centre, where the speed is unbounded.
_MIN_RADIUS_M = 1e-3
_MAX_ITERATION_COUNT = 200


def scale_vector(vector: Vector, factor: float) -> Vector:
    return vector[0] * factor, vector[1] * factor, vector[2] * factor


def add_scaled(base: Vector, offset: Vector, factor: float = 1.0) -> Vector:
    return base[0] + offset[0] * factor, base[1] + offset[1] * factor, base[2] + offset[2] * factor


def cross(first: Vector, second: Vector) -> Vector:
    (x, y, z), (u, v, w) = first, second
    return y * w - z * v, z * u - x * w, x * v - y * u


def rotate_about_z(vector: Vector, angle: float) -> Vector:
    x, y, z = vector
    return x * math.cos(angle) - y * math.sin(angle), x * math.sin(angle) + y * math.cos(angle), z


class Conic:
    def __init__(self, mu: float, position: Vector, velocity: Vector) -> None:
        (x, y, z), (vx, vy, vz) = position, velocity
        self._mu = mu
        self._position = position
        self._velocity = velocity
        self._radius = max(math.hypot(*position), _MIN_RADIUS_M)
        # A negative zero would make atan2() put an apoapsis half a period before the periapsis.
        self._eta = x * vx + y * vy + z * vz + 0.0
        self._beta = 2 * mu / self._radius - (vx * vx + vy * vy + vz * vz)
        self._momentum = math.hypot(*cross(position, velocity))
        self.period_s = math.tau * mu / math.pow(self._beta, 1.5) if self._beta > 0 else math.inf
        self._eccentricity = math.sqrt(max(1 - self._beta * (self._momentum / mu)**2, 0))
        self.periapsis_m = self._momentum**2 / (mu * (1 + self._eccentricity))
        self.apoapsis_m = 2 * mu / self._beta - self.periapsis_m if self._beta > 0 else math.inf

    def propagate(self, elapsed_s: float) -> tuple[Vector, Vector]:
        """The position and velocity after `elapsed_s`, which may be negative."""
        anomaly = self._solve_anomaly(math.remainder(elapsed_s, self.period_s))
        g0, g1, g2, _ = self._compute_g_functions(anomaly)
        radius = max(self._radius * g0 + self._eta * g1 + self._mu * g2, _MIN_RADIUS_M)
        potential = self._mu / self._radius
        return (add_scaled(scale_vector(self._position, 1 - potential * g2),
                           self._velocity, self._radius * g1 + self._eta * g2),
                add_scaled(scale_vector(self._position, -potential * g1 / radius),
                           self._velocity, 1 - self._mu * g2 / radius))

    def find_descent_time(self, radius: float) -> float:
        """When the distance is first at most `radius` and not increasing; infinity if never."""
        is_inside = self._radius <= radius
        if is_inside and self._eta <= 0:
            return 0.0
        crossing = self._find_crossing_time(radius)
        if (self._beta <= 0 and self._eta >= 0) or (crossing is None and not is_inside):
            return math.inf
        start = self._get_time_since_periapsis(self._radius, self._eta)
        if crossing is None:
            return max(self.period_s / 2 - start, 0.0)
        return max((0 if self._eta < 0 else self.period_s) - crossing - start, 0.0)

    def find_ascent_time(self, radius: float) -> float:
        """When the distance is first at least `radius` and not decreasing; infinity if never."""
        if self._radius >= radius and self._eta >= 0:
            return 0.0
        crossing = self._find_crossing_time(radius)
        if crossing is None and self._radius < radius:
            return math.inf
        return max((crossing or 0) - self._get_time_since_periapsis(self._radius, self._eta), 0.0)

    def find_periapsis_time(self) -> float:
        """Infinity on an open orbit that has passed it."""
        elapsed_s = self._get_time_since_periapsis(self._radius, self._eta)
        return -elapsed_s if elapsed_s <= 0 else self.period_s - elapsed_s

    def _find_crossing_time(self, radius: float) -> float | None:
        squared_eta = radius * (2 * self._mu - self._beta * radius) - self._momentum**2
        # That form cancels on a nearly circular orbit, and this one far from the written state.
        if abs(radius - self._radius) < radius / 8:
            squared_eta = self._eta**2 + (radius - self._radius) * (
                2 * self._mu - self._beta * (radius + self._radius))
        if squared_eta <= 0:
            return None
        return self._get_time_since_periapsis(radius, math.sqrt(squared_eta))

    def _get_time_since_periapsis(self, radius: float, eta: float) -> float:
        mu, beta = self._mu, self._beta
        root = math.sqrt(abs(beta))
        anomaly = eta / mu
        if beta > 0:
            anomaly = math.atan2(eta * root, mu - beta * radius) / root
        elif beta < 0:
            anomaly = math.asinh(anomaly * root / self._eccentricity) / root
        _, g1, _, g3 = self._compute_g_functions(anomaly)
        return self.periapsis_m * g1 + mu * g3

    def _solve_anomaly(self, elapsed_s: float) -> float:
        """Newton's method, with bisection when a step leaves the bracket."""
        # Doubling from a capped estimate keeps the G functions of a hyperbola from overflowing.
        inner, outer = 0.0, elapsed_s / self._radius
        outer /= max(1.0, abs(outer) * math.sqrt(abs(self._beta)))
        while abs(self._compute_time_and_radius(outer)[0]) < abs(elapsed_s):
            inner, outer = outer, 2 * outer
        lower, upper = sorted((inner, outer))
        anomaly = outer
        for _ in range(_MAX_ITERATION_COUNT):
            time_s, radius = self._compute_time_and_radius(anomaly)
            lower, upper = (anomaly, upper) if time_s < elapsed_s else (lower, anomaly)
            step = (elapsed_s - time_s) / radius
            if abs(step) <= 1e-10 * abs(anomaly):
                return anomaly + step
            anomaly = anomaly + step if lower < anomaly + step < upper else (lower + upper) / 2
        return anomaly

    def _compute_time_and_radius(self, anomaly: float) -> tuple[float, float]:
        g0, g1, g2, g3 = self._compute_g_functions(anomaly)
        return (self._radius * g1 + self._eta * g2 + self._mu * g3,
                max(self._radius * g0 + self._eta * g1 + self._mu * g2, _MIN_RADIUS_M))

    def _compute_g_functions(self, anomaly: float) -> tuple[float, float, float, float]:
        argument = self._beta * anomaly * anomaly
        root = math.sqrt(abs(argument))
        if root < 1:
            # The closed forms cancel near zero.
            c2 = c3 = 0.0
            for order in range(18, 0, -2):
                c2 = (1 - argument * c2) / (order * (order - 1))
                c3 = (1 - argument * c3) / (order * (order + 1))
        else:
            cosine, sine = (math.cos, math.sin) if argument > 0 else (math.cosh, math.sinh)
            c2, c3 = (1 - cosine(root)) / argument, (1 - sine(root) / root) / argument
        return 1 - argument * c2, anomaly * (1 - argument * c3), anomaly**2 * c2, anomaly**3 * c3
