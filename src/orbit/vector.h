#pragma once

#include <cmath>

namespace subspace {

struct Vector3 {
  friend bool operator==(const Vector3&, const Vector3&) = default;

  double x = 0;
  double y = 0;
  double z = 0;
};

constexpr Vector3 operator+(const Vector3& left, const Vector3& right) {
  return {left.x + right.x, left.y + right.y, left.z + right.z};
}

constexpr Vector3 operator-(const Vector3& left, const Vector3& right) {
  return {left.x - right.x, left.y - right.y, left.z - right.z};
}

constexpr Vector3 operator*(const Vector3& vector, double factor) {
  return {vector.x * factor, vector.y * factor, vector.z * factor};
}

constexpr double dot(const Vector3& left, const Vector3& right) {
  return left.x * right.x + left.y * right.y + left.z * right.z;
}

constexpr Vector3 cross(const Vector3& left, const Vector3& right) {
  return {left.y * right.z - left.z * right.y, left.z * right.x - left.x * right.z,
          left.x * right.y - left.y * right.x};
}

inline double norm(const Vector3& vector) { return std::sqrt(dot(vector, vector)); }

// In metres and metres per second, relative to the centre of a body, on the inertial axes.
struct StateVector {
  friend bool operator==(const StateVector&, const StateVector&) = default;

  Vector3 position;
  Vector3 velocity;
};

}  // namespace subspace
