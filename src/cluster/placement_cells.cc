#include "cluster/placement_cells.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "cluster/placement.h"

namespace subspace {
namespace {

static_assert(kReplicationFactor == 3, "cells are formed from triples");

class CellBuilder {
 public:
  CellBuilder(std::vector<DataNode>& nodes, const internal::Topology& current)
      : nodes_(nodes),
        machine_limit_(get_max_replicas_per_machine(nodes)),
        shared_group_counts_(nodes.size(), std::vector<int>(nodes.size())),
        is_assigned_(nodes.size()),
        unassigned_counts_(nodes.size()) {
    for (const DataNode& node : nodes_) ++unassigned_counts_[node.machine_index];
    for (const internal::Placement& placement : current.placements()) count_group(placement);
  }

  std::vector<Cell> build_cells() {
    size_t cell_count = nodes_.size() / kReplicationFactor;
    while (!can_form_triples(cell_count)) --cell_count;
    std::vector<Cell> cells;
    const auto try_add_cell = [&](const Triple& triple) {
      if (cells.size() < cell_count && try_assign_triple(triple, cell_count - cells.size() - 1))
        cells.push_back({&nodes_[triple[0]], &nodes_[triple[1]], &nodes_[triple[2]]});
    };
    std::ranges::for_each(list_triples_by_affinity(), try_add_cell);
    visit_unassigned_triples(try_add_cell);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (!is_assigned_[index]) choose_cell(cells, index).push_back(&nodes_[index]);
    }
    return cells;
  }

 private:
  // Indexes into `nodes_`.
  using Triple = std::array<size_t, kReplicationFactor>;

  void count_group(const internal::Placement& placement) {
    std::vector<size_t> members;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (std::ranges::count(placement.nodes(), nodes_[index].id) != 0) members.push_back(index);
    }
    for (const size_t first : members) {
      for (const size_t second : members) ++shared_group_counts_[first][second];
    }
  }

  // `visit` may assign nodes.
  void visit_unassigned_triples(const auto& visit) const {
    for (size_t first = 0; first < nodes_.size(); ++first) {
      for (size_t second = first + 1; second < nodes_.size(); ++second) {
        for (size_t third = second + 1;
             third < nodes_.size() && !is_assigned_[first] && !is_assigned_[second]; ++third) {
          visit(Triple{first, second, third});
        }
      }
    }
  }

  // Only those in which two nodes share a group, which are a small part in a large cluster.
  std::vector<Triple> list_triples_by_affinity() const {
    const auto compute_affinity = [&](const Triple& triple) {
      const auto [first, second, third] = triple;
      return shared_group_counts_[first][second] + shared_group_counts_[first][third] +
             shared_group_counts_[second][third];
    };
    std::vector<Triple> triples;
    visit_unassigned_triples([&](const Triple& triple) {
      if (compute_affinity(triple) > 0) triples.push_back(triple);
    });
    std::ranges::stable_sort(triples, std::greater(), compute_affinity);
    return triples;
  }

  bool can_form_triples(size_t triple_count) const {
    size_t usable_count = 0;
    for (const size_t node_count : unassigned_counts_) {
      usable_count += std::min(node_count, machine_limit_ * triple_count);
    }
    return usable_count >= kReplicationFactor * triple_count;
  }

  // Fails unless `triple` is a valid copyset that leaves nodes for `remaining_count` more.
  bool try_assign_triple(const Triple& triple, size_t remaining_count) {
    const auto get_machine = [&](size_t index) { return nodes_[index].machine_index; };
    for (const size_t index : triple) {
      const size_t colocated_count = std::ranges::count(triple, get_machine(index), get_machine);
      if (is_assigned_[index] || colocated_count > machine_limit_) return false;
    }
    for (const size_t index : triple) --unassigned_counts_[get_machine(index)];
    const bool is_feasible = can_form_triples(remaining_count);
    for (const size_t index : triple) {
      is_assigned_[index] = is_feasible;
      if (!is_feasible) ++unassigned_counts_[get_machine(index)];
    }
    return is_feasible;
  }

  // Two nodes cover a cell of four or five, so one cell of five needs fewer than two of four.
  Cell& choose_cell(std::vector<Cell>& cells, size_t index) const {
    return *std::ranges::min_element(cells, {}, [&](const Cell& cell) {
      const size_t colocated_count =
          std::ranges::count(cell, nodes_[index].machine_index, &DataNode::machine_index);
      const size_t conflict_count = colocated_count / machine_limit_;
      int affinity = 0;
      for (const DataNode* node : cell) {
        affinity += shared_group_counts_[index][node - nodes_.data()];
      }
      return std::tuple(conflict_count, -std::ssize(cell), -affinity);
    });
  }

  std::vector<DataNode>& nodes_;
  const size_t machine_limit_;
  std::vector<std::vector<int>> shared_group_counts_;
  std::vector<bool> is_assigned_;
  // By machine index.
  std::vector<size_t> unassigned_counts_;
};

}  // namespace

size_t get_max_replicas_per_machine(const std::vector<DataNode>& nodes) {
  const size_t machine_count =
      std::ranges::max(nodes, {}, &DataNode::machine_index).machine_index + 1;
  return (kReplicationFactor + machine_count - 1) / machine_count;
}

std::vector<Cell> form_cells(std::vector<DataNode>& nodes, const internal::Topology& current) {
  if (nodes.size() >= kReplicationFactor) return CellBuilder(nodes, current).build_cells();
  Cell cell;
  for (DataNode& node : nodes) cell.push_back(&node);
  return {cell};
}

}  // namespace subspace
