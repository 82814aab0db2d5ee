#include "admin/dashboard_routes.h"

#include "admin/embedded_files.h"

namespace subspace {

void add_dashboard_routes(RouteTable& routes) {
  const std::map<std::string_view, const char*> content_types = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  for (const auto& [name, contents] : get_embedded_files()) {
    const auto entry = content_types.find(name.substr(name.rfind('.')));
    if (entry == content_types.end()) continue;
    const auto handler = [contents, type = entry->second](const HttpRequest& /*request*/,
                                                          const HttpResponder& respond) {
      respond({kHttpOk, std::string(contents), type});
    };
    routes.add_route(name == "index.html" ? "/" : "/web/" + std::string(name),
                     {.access = Access::kPublic, .handler = handler});
  }
}

}  // namespace subspace
