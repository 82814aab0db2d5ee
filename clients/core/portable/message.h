#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include <boost/container/deque.hpp>

#include "common/bytes.h"

// The part of libprotobuf's interface that the client uses, for targets that have no libprotobuf.
// NOLINTBEGIN(readability-identifier-naming)

namespace subspace::portable {

template <typename Value>
const Value& get_default() {
  static const Value kInstance;
  return kInstance;
}

// An optional nested message or string, with value semantics.
template <typename Nested>
class MessageField {
 public:
  MessageField() = default;
  MessageField(const MessageField& other)
      : value_(other.value_ ? std::make_unique<Nested>(*other.value_) : nullptr) {}
  MessageField(MessageField&&) = default;
  MessageField& operator=(MessageField&&) = default;
  // Reuses the storage, because the view copies each update over the one before it.
  MessageField& operator=(const MessageField& other) {
    if (other.value_) {
      get_mutable() = *other.value_;
    } else {
      value_.reset();
    }
    return *this;
  }

  bool has_value() const { return value_ != nullptr; }
  const Nested& get() const { return value_ ? *value_ : get_default<Nested>(); }
  Nested& get_mutable() { return value_ ? *value_ : *(value_ = std::make_unique<Nested>()); }
  Nested* release() { return value_.release(); }
  void reset(Nested* value) { value_.reset(value); }

 private:
  std::unique_ptr<Nested> value_;
};

class Message {
 public:
  std::string SerializeAsString() const;
  void SerializeToString(std::string* output) const { *output = SerializeAsString(); }

  // Returns false if `bytes` is malformed, holds a group, or has a string that is not UTF-8.
  bool merge_bytes(std::string_view bytes);
  void append_bytes(std::string& output) const;

 protected:
  Message() = default;
  Message(const Message&) = default;
  Message(Message&&) = default;
  Message& operator=(const Message&) = default;
  Message& operator=(Message&&) = default;
  ~Message() = default;

  bool keep_unknown_field(uint64_t tag, ByteReader& input);

 private:
  // Reads the value that follows `tag`. The caller checks ByteReader::has_failed().
  virtual bool merge_field(uint64_t tag, ByteReader& input) = 0;
  virtual void append_fields(std::string& output) const = 0;

  // Nearly always absent.
  MessageField<std::string> unknown_fields_;
};

template <typename Derived>
class TypedMessage : public Message {
 public:
  static const Derived& default_instance() { return get_default<Derived>(); }

  void Clear() { static_cast<Derived&>(*this) = Derived(); }
  void MergeFrom(const Derived& other) { merge_bytes(other.SerializeAsString()); }
  bool ParseFromString(std::string_view bytes) {
    Clear();
    return merge_bytes(bytes);
  }
  bool ParseFromArray(const void* data, int size) {
    return ParseFromString({static_cast<const char*>(data), static_cast<size_t>(size)});
  }
};

// The same without an allocation, for the messages that each version of a frame has.
template <typename Nested>
class InlineField {
 public:
  bool has_value() const { return has_value_; }
  const Nested& get() const { return value_; }
  Nested& get_mutable() {
    has_value_ = true;
    return value_;
  }

 private:
  // Empty unless `has_value_`.
  Nested value_;
  bool has_value_ = false;
};

// By default, each version of a frame would get a block of its own.
template <typename Element>
using Deque =
    boost::container::deque<Element, void,
                            boost::container::deque_options_t<
                                boost::container::block_bytes<sizeof(Element) < 256 ? 512 : 8192>>>;

// As in libprotobuf, adding an element moves no other.
template <typename Element>
class RepeatedField : public Deque<Element> {
 public:
  RepeatedField() = default;
  RepeatedField(const RepeatedField&) = default;
  RepeatedField(RepeatedField&&) = default;
  RepeatedField& operator=(RepeatedField&&) = default;
  // The deque's own assignment takes 6 KB of code for each type of element.
  RepeatedField& operator=(const RepeatedField& other) { return *this = RepeatedField(other); }

  int size() const { return static_cast<int>(Deque<Element>::size()); }
  Element* Add() { return &this->emplace_back(); }
};

}  // namespace subspace::portable

// NOLINTEND(readability-identifier-naming)
