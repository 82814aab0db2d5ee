#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "support/file_contents.h"
#include "support/scheduler.h"

namespace subspace {

// One simulated directory: the names that readers see, and what a power loss may leave of them.
class DirectoryContents {
 public:
  using Files = std::map<std::string, std::shared_ptr<FileContents>, std::less<>>;

  const Files& get_files() const { return files_; }
  // Null if there is no such file.
  std::shared_ptr<FileContents> find_file(std::string_view name) const;

  void create_file(std::string_view name);
  // Both return false if the file does not exist.
  bool rename_file(std::string_view old_name, std::string_view new_name);
  bool remove_file(std::string_view name) { return rename_file(name, {}); }
  void sync();

  // Any subset of the unsynced operations survives, except that those on one name stay in order.
  // A rename is atomic.
  void lose_power(Scheduler& scheduler, double scramble_probability);

  // An independent, fully synced copy of what readers see.
  DirectoryContents clone() const;

 private:
  struct Operation {
    std::string old_name;  // empty for a creation
    std::string new_name;  // empty for a removal
    std::shared_ptr<FileContents> file;
  };

  static void apply_operation(const Operation& operation, Files& files);
  void add_operation(Operation operation);

  Files files_;
  Files synced_files_;
  std::vector<Operation> unsynced_operations_;
};

}  // namespace subspace
