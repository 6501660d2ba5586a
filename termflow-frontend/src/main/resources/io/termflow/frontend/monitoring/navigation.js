// The page's state is in the URL's fragment: view, filter, sort, page, and since and cause, which select resets.

const readParameters = () => new URLSearchParams(location.hash.slice(1));

export const getParameter = (name) => readParameters().get(name) ?? '';

// Returns the current fragment with changes applied. An empty value removes its parameter.
export function formatLink(changes) {
  const parameters = readParameters();
  for (const [name, value] of Object.entries(changes)) {
    if (value === '') parameters.delete(name);
    else parameters.set(name, value);
  }
  return `#${parameters}`;
}

// Returns the link to the first page of another selection of views.
export const formatSelectionLink = (selection) =>
  formatLink({filter: '', since: '', cause: '', page: '', ...selection});

// The parameter "view" is the id of a link, or a name.
export function findSelectedView({views}) {
  const text = getParameter('view');
  return views.find((view) => `${view.linkId}` === text) ?? views.find((view) => view.name === text);
}
